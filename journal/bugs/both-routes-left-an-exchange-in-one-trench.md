# Both routes left an exchange in one trench

Class 1. Fixed. Found by the outside test of bids.

**Seen.** An exchange's drops to a street and to its pavement lay on one another for 56 m, and carried a route each. So did a drop and the road that it ran along for 90 m. The site was not `exposed`.

**Cause.** The search for shared trenches took no drops.

**Fix.** [One pass](../trenches.md) takes exchanges' drops and links too. Of an exchange's only two drops one gives way, so that the plan does not dig both.

**Test.** `an_exchanges_drops_share_a_trench_with_one_another_and_with_a_road`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** More sites are called `exposed`, as they are.
