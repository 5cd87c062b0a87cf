# Behind a young batch, an easy job can wait two seconds, where one is promised

Class 5. Open.

**Seen.** `an_easy_job_gets_a_worker_behind_any_number_of_long_presolves` allows 1.1 s. On 11 of 101 other sets of draws the job took longer, up to 1.95 s. At 0574dbd4 it failed on none of 61.

**Cause.** It came with [the lines of turns](easy-job-waits-for-a-fresh-batch.md). Probably the newest of the hard jobs has used up the time of the line in which the easy one then stands. That is read from the code, and not traced.

**Fix.** None yet. The lines stay, since without them an easy job waited for 16 to 33 s behind a fresh batch. A job that has never run might take any thread that has had a whole slice.

**Test.** `an_easy_job_gets_a_worker_within_a_second_whenever_it_comes` in `sim/src/tests/starting.rs`, which is expected to fail.

**Cost.** None.
