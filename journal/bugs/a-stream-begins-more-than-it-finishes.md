# A stream of easy jobs beside heavier searches was begun, but hardly finished

Class 5. Fixed.

**Seen.** A real peer of one thread and 96M held five searches, two of them at priority 3, and got four jobs of 0.1 s each second. The slowest of those took 58 to 79 s. Before [turns went by debt](a-heavy-job-gets-half-of-a-small-peer.md) it took 11 to 25 s.
With 1G, 75 of 199 were unfinished when the stream ended. In the simulator a like scene proved 27 to 100 jobs of 200.

**Cause.** There were two.

1. Each line for new jobs weighed only as much as the job at its head. So 75 waiting jobs of priority 0 had a third of the thread beside two of priority 3, though they weighed far more, and the backlog only grew.
2. A job's turn ended when it had made its plan. It had then been served, so the line of the least served went on to one that had not, and only ever began jobs.

**Fix.** The line of the least served serves all new jobs alike, so it now has the weight of all those of its head's priority, up to its full share (`schedule/pool/turns.rs`). And a job that makes its plan within its first turn keeps its place there (`lines.rs`).
On the real peer, nine in ten now take 0.3 s, where that was 9 to 45 s, and 192 to 197 of 199 are done when the stream ends.

**Test.** `a_stream_that_outruns_its_share_finishes_as_many_jobs_as_that_allows`, in `crates/sim/src/tests/shares.rs`.

**Cost.** A heavy job gives up more to a backlog of light new ones: one of priority 3 has about half of a thread beside eight at 0, which is its share by weight, and a third beside any number.
A stream that needs more than that still piles up. A job that outlasts its first turn then waits for the stream to slacken, or for the older new jobs to have had their head starts: the slowest of the 199 took 11 to 39 s.

**Tried.** The second change alone left 89 of 198 unfinished on the real peer. Giving the backlog's weight to the line of the oldest, wholly or for the jobs that have begun, spent it on the head starts of the hard jobs there: as few as 12 of 100 were done.
Letting a job that has just begun head *every* line was the fastest, but then a stream stops the oldest job, and a hard job can take the latest one's place.
