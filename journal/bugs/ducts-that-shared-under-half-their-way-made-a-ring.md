# Two ducts that shared under half of their way carried both routes

Class 1. Fixed. Found by the outside test of bids.

**Seen.** They lay 2 m apart for 400 m, and the plan cost 300, with no word of it.

**Cause.** A run gave way only if over half of it lay beside another line. That spared forks, and any trench on a long run.

**Fix.** Lines share a trench by their metres and their distance. A fork keeps both arms, behind [a neck](../trenches.md).

**Test.** `ducts_that_share_a_short_part_of_their_way_carry_one_route` and `a_ring_may_turn_back_at_a_sharp_fork_but_not_leave_by_both_of_its_arms`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** Where two such lines have no junction in common, one is closed to rings, though a ring might have used it instead of the other.
