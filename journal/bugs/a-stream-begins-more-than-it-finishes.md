# A stream of easy jobs that outruns its share is begun, but hardly finished

Class 5. Open.

**Seen.** A real peer of one thread and 96M held five searches, two of them at priority 3, and got four jobs of 0.1 s each second. The slowest of those took 64 to 79 s. Before [turns went by debt](a-heavy-job-gets-half-of-a-small-peer.md) it took 12 to 25 s.
In the simulator a like scene left about 150 of 200 jobs unfinished on 8 of 21 draws, and none on the rest. With the earlier turns it left 94 to 146 on all 21.

**Cause.** The stream needs more than the share that its priority gives it, so some jobs must wait. But the lines of the newest and the least served spend that share on jobs that have not begun. A job's presolve ends,
a newer job has come, and its search waits. The line of the oldest would finish it, but is headed by a light search that has yet to use up its head start.

**Fix.** None yet. A job that has just made its plan could keep its line's turn for the rest of a slice. No job is lost.

**Test.** `a_stream_that_outruns_its_share_finishes_as_many_jobs_as_that_allows` in `crates/sim/src/tests/turns.rs` may fail. On eleven sets of draws it proved 27 to 100 jobs, where it wants 80.

**Cost.** None.
