# The simulator failed a fleet for a slow recovery while it was busy with tiles

Class 5. Fixed.

**Seen.** About one seed in 100,000, such as 11052622 and 40214263 at cc5add4, broke `recovery` with "workers spend 0% of their time on new nodes". Their transcripts show tiles being finished without a gap.

**Cause.** The check counted nodes, and no tile. It also began its 60 s while a fleet of two versions, which shares no round, ran all tiles on one thread.

**Fix.** A tile's first run counts as a node does. Beside the previous version the 60 s begin when the tiles end. [A review](../replaced-tests.md#the-review-for-03) tightened both.

**Test.** The seeds of `crates/sim/tests/seeds.rs` use the check. The four that showed it passed with it, before the protocol changed their draws.

**Cost.** None.
