# A solve that outgrew its memory aborted, though it had a tree

Class 4. Fixed.

**Seen.** By the outside test of limits. Under `ulimit -d`, a town of 20,000 sites with a reach showed a tree, and then died of SIGABRT with no answer.

**Cause.** Only the reading of the file was held against the memory.

**Fix.** A lack of memory stops the run as a signal does: it is `cancelled`, with its tree and bound, exits with 3, and says why. What the process holds is watched against the machine's or the cgroup's memory, and large steps ask first (`peer/src/shortage.rs`).
A limit of the process's own counts pages that are never touched, so there the refusal itself is the sign. The refused thread is held, and the main thread has a reserve for the answer (`peer/src/refused.rs`).

**Test.** `a_solve_that_outgrows_its_memory_gives_its_tree_and_says_why` and `a_solve_with_no_room_for_its_threads_is_only_stopped`. No test fills a machine or a cgroup.

**Cost.** A solve may use all but a sixteenth of the machine and 512 MiB, or three quarters of a small one, and no swap. A limit of its own loses up to an eighth. If a held thread has a lock that the answer needs, the process still aborts, after two minutes. What other processes hold is not seen.

**Tried.** The first mend forgot the threads' stacks, which the allocator never sees. The answer's own threads now start first, and a solver's that finds no room stops the run. So does a task's, which comes as a panic, and at first still failed it.

**Not chosen.** A peer's budget is three eighths of such a limit, which would stop solves that fit. The status `time_limit` would hand an unproved tree to a Python caller who set no limit.
