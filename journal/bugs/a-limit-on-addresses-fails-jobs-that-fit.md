# Under a limit on addresses, a peer of many threads fails a job that fits its memory

Class 4. Open.

**Seen.** By the outside test of the fixes to memory. With `--threads 32` under a `ulimit -v` of 8 GiB, Aachen, which needs about 420M, ended `failed` once, and once the peer dropped the connection. Release 0.4 fails it too. Under a `ulimit -d` of half that it is proved.

**Cause.** Not traced. It is likely the addresses that the allocator reserves for each thread, which `peer/src/budget.rs` does not count.

**Not tried.** To count those, or to bound the allocator's arenas, under such a limit.

**Test.** `a_peer_of_many_threads_under_a_limit_on_addresses_proves_a_job_that_fits`, in the end-to-end `tight_memory.rs`, is an expected failure.
