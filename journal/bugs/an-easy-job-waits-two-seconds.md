# Behind a young batch, an easy job could wait two seconds, where one is promised

Class 5. Fixed.

**Seen.** `an_easy_job_gets_a_worker_behind_any_number_of_long_presolves` allows 1.1 s. On 11 of 101 other sets of draws the job took longer, up to 1.95 s.
Beside a job of priority 8 it took up to 4.4 s. Where a young batch filled the memory, it waited until all of that had had their head starts.

**Cause.** It came with [the lines of turns](easy-job-waits-for-a-fresh-batch.md). The newest of the hard jobs had used up the time of the line in which the easy one then stood,
and each other line had its turn first. And a guest that was new never gave up its memory, while one that had no worker for a moment, between its presolve and its search, did.

**Fix.** A line owes the time that it has had. A job is *fresh* until it has had one slice, or is 6 s old, and may borrow (`schedule/pool/turns.rs`). The latest job may borrow most, so it finds something left.
The loan is paid back, so a stream of new jobs has no more than its lines' share. The latest job also takes the place of a guest that is no longer fresh, and is not sent away itself (`rooms.rs`).

**Test.** In `crates/sim/src/tests`: `an_easy_job_gets_a_worker_within_a_second_whenever_it_comes`, `an_easy_job_waits_under_a_second_whenever_it_follows_a_batch` and
`an_easy_job_passes_a_young_batch_that_fills_the_memory`. `a_stream_of_light_jobs_leaves_half_of_the_peer_to_a_heavy_one` shows that loans are paid back.

**Cost.** Where memory is full, a guest that has only just come has its first slice before the easy job. A guest that gives way to the latest job loses up to 6 s of presolve. It then waits for up to a turn of 30 s, since two guests that sent each other away would both lose their work.

**Tried.** With the same loan for every fresh job, the second newest of a batch used it up, and the easy job waited 0.8 s. Letting any job that has never run take a thread was not built: a stream would have them all.
