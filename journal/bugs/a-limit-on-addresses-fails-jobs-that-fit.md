# Under a limit on addresses, a peer of many threads fails a job that fits its memory

Class 4. Fixed. Found by the outside test of the fixes to memory.

**Seen.** With `--threads 32` under a `ulimit -v` of 8 GiB, Aachen, which needs about 420M, ended `failed` once, and once the peer dropped the connection. Release 0.4 fails it too. Under a `ulimit -d` of half that it is proved.

**Cause.** The GNU allocator gives each thread a heap, and reserves 64 MiB of addresses for each. A limit on data does not count those, and nor did the budget.

**Fix.** Under a limit on addresses, every command has only as many heaps as fit a sixteenth of it, and the budget leaves those out (`peer/src/budget.rs`).

**Test.** The end-to-end `a_peer_of_many_threads_under_a_limit_on_addresses_proves_a_job_that_fits`. On a build from before the fix it fails in three runs of three.
Its 20 s are of the processor, and the job takes 2. As 20 s of the clock, they ran out once, with eight busy threads a core.

**Cost.** Under such a limit threads share heaps: five at 8 GiB. There a peer has 25 threads and 3840M, where it had 27 and 4096M.
