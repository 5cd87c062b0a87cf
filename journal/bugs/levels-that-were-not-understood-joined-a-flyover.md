# Levels that were not understood joined a flyover

Class 1. Fixed.

**Seen.** In an outside test of imports, a flyover was a junction if its levels were written `1.000000`, or the ground was blank: 1,010 for 2,000, with no finding.

**Cause.** Only `.0` was stripped, a blank had no mark, and a place in doubt was joined unsaid.

**Fix.** Any whole number is a level. A blank is the ground where two blank ends meet. Taking a single one for it cut a private road from a network whose ground is 1. Words part roads as nodes do. Any other place whose levels differ is reported.

**Cost.** One more pass over the ends of such a network.

**Test.** `crates/maps/tests/imports/splits.rs`.
