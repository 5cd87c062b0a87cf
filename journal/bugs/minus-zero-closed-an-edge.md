# Minus zero closed an edge

Class 1. Fixed. Found by the outside test of clients.

**Seen.** A pgRouting edge with a cost of `-0` was left out.

**Cause.** Only the sign was looked at.

**Fix.** A zero has no sign.

**Test.** `minus_zero_closes_no_edge` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
