# Some hundreds of hard jobs made a well fleet refuse for want of a quorum

Class 4. Fixed.

**Seen.** Two peers with a core each took about 300 paced jobs, and refused the next 500. They also logged each other's deaths.

**Cause.** The protocol's thread walked all running jobs some twenty times after each event, and at each timer. Events and timers come in proportion to the jobs, so the work grew with their square, and votes came late.

**Fix.** Those walks are now one **sweep**, which is followed by a rest in proportion to the jobs (`base/sweeps.rs`). Messages, votes and writes are dealt with at once, and only for the job that they concern.
Three peers with a core each take 990 jobs in 3 s, and their protocol threads then use a tenth of a core.

**Test.** `a_peers_own_work_on_a_batch_grows_no_faster_than_the_batch`, in `crates/sim/src/tests/batches.rs`, counts the jobs that are walked.
`a_batch_of_hundreds_is_not_refused_for_want_of_a_quorum`, in `crates/cli/tests/end_to_end/limits.rs`, has real peers.

**Cost.** Nothing below 64 running jobs. With 1,000, a thief or a timer may wait 40 ms, and a free thread 5 ms.

**Tried.** With the whole rest for a free thread too, a batch of 4,000 easy jobs was not done in 80 s (`a_large_batch_of_easy_jobs_keeps_its_thread_busy`).
Making the worst walk cheaper stopped the false deaths, but left a flat profile and the refusals. Having each walk look only at what has changed would need twenty indexes to be kept true, and the next walk that someone adds would bring the bug back.
