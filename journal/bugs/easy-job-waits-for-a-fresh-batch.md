# An easy job waited about a second for each hard job submitted just before it

Class 5. Fixed.

**Seen.** On two threads, a file of three edges took 16 to 33 s behind 40 hard ones. An easy job that needed a search also waited for a whole round of hard ones, even old ones.
And a stream of easy jobs that filled a peer stopped a large one altogether.

**Cause.** One order decided every turn: jobs that had never had a worker, as they were submitted, and then all others in a round.

**Fix.** A job is new until it has had 6 s of a thread. New jobs stand in four lines at once: the newest first, the smallest file for its weight, the least served, and the oldest.
All other jobs go round with those of their priority. The lines share the threads' time, the newest having three shares, the least served two, and a heavier job more (`schedule/pool/lines.rs`). So an easy job passes a batch that it follows, or of which it is the smallest, and nothing starves.

**Test.** In `crates/sim/src/tests/easy_jobs.rs` and `shares.rs`: `an_easy_job_passes_a_fresh_batch_if_it_is_the_newest_or_the_smallest`, `an_easy_jobs_search_does_not_wait_for_a_round_of_hard_ones` and
`a_stream_of_easy_jobs_that_would_fill_the_peer_starves_no_large_one`. On real peers: `an_easy_job_does_not_wait_for_a_fresh_batch`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** While new jobs wait, a thread changes hands up to five times a second, and a job that passes a batch has only a ninth to a half of the time.
An easy job in the middle of a fresh batch of smaller files [must still wait](an-easy-job-hides-in-a-batch.md).

**Tried.** With the last two lines as one, a large job had one node in 45 s, since the stream's backlog stood in front of it. Shorter first turns alone would have a thousand presolves in memory before the easy job's began.
