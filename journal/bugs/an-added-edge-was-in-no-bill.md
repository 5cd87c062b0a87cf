# An edge that was added by hand was in no bill

Class 1. Fixed.

**Seen.** A wayleave of 5,000 was laid and paid for, and the total lacked it. Found by the outside test of clients.

**Cause.** Along roads, an edge that the legend does not cover counted as no cable.

**Fix.** It is a cable of the class `added by hand`, unless it only serves a site.

**Test.** `an_edge_that_is_added_by_hand_is_in_the_bill` in `crates/maps/tests/imports/edits.rs`.

**Cost.** None.
