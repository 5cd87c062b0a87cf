# On thin links, reads come back too slowly after a blackout

Class 5. Open. Found by the check of promises, in `thin-links` with seed 647214016. It is new since 0.6.

**Seen.** All 54 peers restart, on links of 10 Mbit/s that lose 3% of their packets, while a job keeps finding better trees. In two runs of five, some peers did not show that job within 15 s (P20). The worst took about 23 s to accept a job. Nothing was lost or wrong.
With the same seed, 0.6 held in all four runs. Reads that began 5 to 10 s after the restart took a median of 2.3 to 3.8 s in 0.6. Now they take 4.8 to 5.8 s, and in one run all were refused.
Each run had four cores or fewer, so the peers were short of processor time as they started.

**Cause.** From reading, and not proved on that scene. With [ballots](../one-tree.md), a new tree takes two writes to a quorum. A poll whose ballot is open also begins again at each change of keepers, and a blackout brings such a change.

**Fix.** None has been tried. It must keep one tree for each cost.

**Test.** `a_read_of_a_new_tree_waits_for_one_write` in `sim/src/tests/health.rs` is an expected failure. It pins the second write, not the scene: in the simulator, 18 peers with up to 35% loss showed a job within 6 s of a blackout.

**Cost.** None.
