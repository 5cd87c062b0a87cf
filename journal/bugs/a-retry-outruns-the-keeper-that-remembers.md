# With every copy of its file lost, a retried job showed no tree where one had been shown

Class 2. Open.

**Seen.** Two of three disks lost a job's records, and the third all but its verdict. A retried submission was told `queued`, with no cost.

**Cause.** A keeper lists a verdict in a handover only together with the job's file, so the other two never hear of it, and still make a quorum.

**Test.** `a_verdict_that_outlives_every_copy_of_its_file_is_shown_when_the_file_returns` in `crates/sim/src/tests/keepers.rs`.
