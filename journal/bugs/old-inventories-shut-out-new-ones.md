# Inventories that were over shut out new ones

Class 5. Fixed. Found by the outside test of the fixes for copies.

**Seen.** A client asked a sound fleet for `/v1/copies` in a loop. Every 1,022nd call waited 3 s, and was told that there was no quorum.

**Cause.** A peer remembers each inventory's survey for 6 s, for its further pages. With 1,024 of those it answered no more.

**Fix.** It then drops those that it has answered.

**Cost.** A further page of such an inventory waits for another survey.

**Test.** `inventories_that_are_over_hold_up_no_other` in `crates/sim/src/tests/copies.rs`.
