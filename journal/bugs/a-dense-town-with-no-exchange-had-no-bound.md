# A dense town with no exchange had no bound

Class 4. Fixed.

**Seen.** 6,000 buildings with duct, revenues, a reach of 50 m and no exchange showed a bound of 0 for minutes, and kept their first tree.

**Cause.** The scheduler discounts every reduction on a map of rim points, and here that put rooting behind the cut LP. So the plan could still start at 127,000 places. Each was
a junction to the LP, which then saw no long chains, and began with a dual ascent that had no budget.

**Fix.** A large map with a reach is rooted before any forecast is asked (`schedule/mod.rs`). Every ascent among wide sites has a budget (`bound/dual_ascent.rs`). See [wide reaches](../wide-reaches.md).

**Test.** None in the suite, since only a map of over 50,000 edges takes this path. The town now has a checked bound after 14 s on one thread.
