# A small job ends `failed` because other jobs' plans fill the peers

Class 4. Open.

**Seen.** Of 40 jobs with plans of 5 MB on peers of 128M, 6 to 8 ended `failed`. Each is proved when it is alone, or resumed later.

**Cause.** A shortage is laid to the job of the only running worker, whatever else holds the memory (`schedule/pool/memory.rs`).

**Fix.** None yet, and none has been tried. Stop the worker, measure again, and blame its job only if that freed much. Bound what other jobs' plans may hold.

**Test.** `a_small_job_is_not_failed_for_the_plans_of_others`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
