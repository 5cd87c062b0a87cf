# A prize just under the limit fails a job with capacities

Class 5. Open. Found by the fuzzer of rules.

**Seen.** A file of eleven vertices with a prize of nearly 2^60 units ends as `failed`, though it has found a plan of 2e15. So it does in 0.6.

**Cause.** From reading. A relaxation that overflows is tried again under a cap, which takes out dear edges but no dear prize.

**Fix.** None has been tried. Use a larger unit.

**Test.** `a_prize_just_under_the_limit_does_not_fail_a_job_with_capacities` in `crates/peer/tests/contract/odd_files.rs` is an expected failure.

**Cost.** None.
