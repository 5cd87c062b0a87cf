# `bench --together` called a whole batch unproved if one job was

Class 5. Fixed. Found by timing the quarter against 0.4, which does the same.

**Seen.** `scripts/bench quarter` printed "proved 0 of 40", where most jobs were proved within 12 s and one reached the limit.

**Cause.** A job's line showed its own time, but its verdict and the mean went by the time of the whole batch.

**Fix.** A job has one time, which is chosen once.

**Test.** `a_job_that_reaches_the_limit_leaves_the_rest_of_its_batch_proved`, in `end_to_end/bench.rs`.

**Cost.** With `--together --json`, `seconds` is now the job's own, as the manual says. The batch's is in `expense`.
