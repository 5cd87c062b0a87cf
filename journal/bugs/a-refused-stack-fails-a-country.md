# Under a `ulimit`, a solve by areas that ran short of memory ended as `failed`

Class 5. Fixed. Found by the outside test of upkeep.

**Seen.** 600,000 premises under `ulimit -d` of 1.1 to 1.3 GB: "cannot start a thread", with exit code 1. Solved whole they end as `cancelled`, with exit code 3.

**Cause.** Areas start threads as they go, and the limit refuses a stack before it refuses a block. `solve` then tried to reserve stacks, to learn the reason. By then the failed work had freed enough.

**Fix.** Under a limit on the process's memory, a refused thread counts as a shortage.

**Test.** `under_a_limit_on_memory_a_refused_thread_is_a_shortage` in the end-to-end `no_threads.rs`.

**Cost.** With limits on both memory and threads, the second may be reported as the first. The run is saved either way.
