# On slow disks, a wiped site can refuse for just over 15 s

Class 5. Open.

**Seen.** In `slow-disks` of the check of the promises, at 68ab4473 with seed 485748212 (P20). Each sync took 0.8 s. A site of three was wiped and restarted, and one of its peers refused a client for 16.1 s. Another client was served there after 13 s. Nothing was lost.
On the same seed e34d2d61 held, but its keepers changed just as late, so it is probably not new.

**Cause.** A chain of syncs, as far as the record shows. That peer took 5 s to open its empty disk. The first change of keepers ended at 9 s, with two of the three still missing, and a second at 13.6 s. A read then took 4 s. The fleet used a third of a core, on cores that other fleets kept busy.

**Fix.** In part. An empty disk is opened with two syncs, where it took five. And [a poll that has read goes on through a change of keepers](../asking-a-quorum.md).
With both, one run on that seed held. It stays open, since an earlier build held there too, and neither gain was timed.

**Test.** **None shows it.** The scenario `slow-disks` has the same faults with syncs of 0.5 s, and holds. So did two scenes in the simulator, with writes of up to 2.5 s and no other clients, which were not kept.
So did five runs of the lab at 6796b0d0 that wiped each site in turn and read at once, on 9 and 18 peers with up to 20 side jobs a second. The lab cannot make a sync slower than 0.5 s.

**Cost.** None.
