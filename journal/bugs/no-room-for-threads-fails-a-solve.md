# A solve with no room for its threads' stacks fails, and is not just stopped

Class 5. Open.

**Seen.** While [the abort](solve-aborted-with-its-tree.md) was mended. Under `ulimit -d` of 200 MiB with one thread, or 600 with four, `solve` says `failed`, "cannot start presolve's threads", and exits with 1, as if a check had failed. It gives any tree that it has.

**Cause.** Each thread has a stack of 64 MiB, which such a limit counts. The allocator never sees that refusal.

**To try.** Go on with the threads that did start. With none, have `Job::solve` treat it as any other lack of memory.

**Test.** `a_solve_with_no_room_for_its_threads_is_only_stopped`, which is expected to fail.
