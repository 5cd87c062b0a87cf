# A small job ended `failed` because other jobs' plans filled the peers

Class 4. Fixed.

**Seen.** Of 40 jobs with plans of 5 MB on peers of 128M, 6 to 8 ended `failed`. Each is proved when it is alone, or resumed later.

**Cause.** A shortage was laid to the job of the only running worker, whatever else held the memory. And nothing bounded the plans of running jobs: each was weighed by its file alone.

**Fix.** A job's room now counts its plan, and the plans of jobs that wait for one [go to the disk](stopped-jobs-outgrow-memory.md). Blame takes three steps (`schedule/pool/blame.rs`).

1. A shortage first frees all files and plans that no work needs.
2. If requests and other jobs held over a sixteenth of the memory, nobody is blamed. The job then has the whole peer in its turns, so it either fits or shows that it does not.
3. Otherwise the host measures again once the worker has freed its memory. If over a quarter is still taken, beyond the job's own file, plan and ledgers, that was somebody else's, such as a certificate's.

**Test.** `a_small_job_is_not_failed_for_the_plans_of_others`, in `crates/cli/tests/end_to_end/limits.rs`. In `crates/sim/src/tests/memory.rs`, `a_job_is_not_blamed_for_memory_that_stays_taken_once_its_worker_has_stopped`.

**Cost.** A job that really is too large may take one more try at each peer. It waits, with an error in the log, for as long as a quarter of that peer is taken by something else.

**Tried.** Measuring at the end of the second's pause let the job be stolen first. It then ran short at nine peers, where the test allows four.
