# A roll call took a live peer's new subtree for an orphan

Class 5. Fixed.

**Seen.** In the simulator, near the end of a job with no fault, five nodes were searched twice. It took the 34th set of other draws to show it.

**Cause.** The peer had answered the call, and then stole a subtree. The caller spares a lease that came with a later gift, but knew leases only by holder and generation, and the peer's last subtree had the same generation. Two hops of rounding made the new lease look 70 ms too old to be a renewal.

**Fix.** A call remembers the codes too (`schedule/roll_call.rs`). Only a lease at or under one of those can miss it. A claim that has moved down is still under its old code, so a dead holder is rescued as soon as before.

**Test.** `what_was_finished_within_a_gap_is_searched_again_only_for_a_proof` in `sim/src/tests/resuming.rs`, which failed with `GRIDWISE_TEST_DRAWS=34` and now holds on 200 sets.

**Cost.** If a peer dies just after a gift, that gift may wait for the next call.
