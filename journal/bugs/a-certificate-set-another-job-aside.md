# Asking for one job's certificate set another job aside

Class 4. Fixed.

**Seen.** A peer of 80M and one thread ran a job that needs next to no memory. It was asked for two certificates whose proofs were lost, and the running job ended `failed`: "needs more memory than any peer has". It was never released.

**Cause.** The collector's search [asked for room](flow-tables-outgrew-the-memory.md) for the flow bound's tables, and was refused. That is reported as a shortage.
The memory was never taken, so no request seemed to hold any, and the only worker's job got the blame.

**Fix.** While a collector searches, the steps that have been asked for are reported as held by requests (`peer/memory.rs`). A refusal ends that search, so a job that is too large is blamed at its next try.

**Test.** `no_job_is_blamed_for_a_step_that_may_be_a_collectors`, in `crates/peer/src/memory.rs`.

**Cost.** None. The workers still stop for a moment, as they did when the collector took the memory unasked.
