# A machine that is wiped just as its job stops takes its last second of search with it

Class 2. Cannot be fixed.

**Seen.** In the test suite. A job was cancelled at 8,445 of 18,001 nodes, each peer was wiped in turn, and all restarted. Its successor searched 9,782, which is 226 too many. The answer was right.
Twenty copies of the test at once showed it in 12 of 60 runs.

**Cause.** In all twelve the two jobs searched 940 to 1,060 nodes more than the tree has, which is a second of one worker. The test wiped the peer that had taken the cancellation about 0.1 s after the reply, and that peer had yet to tell the others of its last second.
The test mostly passed all the same, since it counted from the `nodes` in the reply, and that lacks the other peers' last second.

**Why it cannot be fixed.** A worker may finish a node an instant before its job stops, and its machine may be wiped an instant after. No message can have left by then. A reply that waited for the ledgers would not help the other machines,
nor a job that stops at its time limit. So `/readyz` vouches for [all but the last few seconds](../../docs/operating/fleet.md), for a stopped job as for one that runs. No tree that a client was shown is lost, and the lost nodes are searched again.
The old test asked for less: only the nodes that the reply had counted. A reply could be made to count only what two sites hold, or to wait for that. But `nodes` is one peer's view, and no promise covers it, and a machine that is lost before the reply would take its work all the same.

**Test.** The test was wrong, and is [replaced](../replaced-tests.md). `a_cancelled_job_goes_on_after_a_blackout_and_the_wiping_of_every_peer` in `cli/tests/end_to_end/resuming.rs` now waits until the three disks agree, and demands the same count.
In 40 runs of 40 the two jobs then searched exactly 18,001 nodes. That sum is not demanded, since a peer that is slow to answer a roll call may rightly have some work repeated. `a_peer_that_is_wiped_as_its_job_stops_takes_only_its_own_last_work_with_it` in the simulator wipes at once, and bounds the loss. Its demand for none is expected to fail.

**Cost.** None.
