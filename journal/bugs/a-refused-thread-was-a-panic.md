# A thread that the machine refused was a panic

Class 5. Fixed. Found by the outside test of the fixes to roots.

**Seen.** Under a `ulimit -d` of 898M, a peer's presolve of a job that did not fit panicked with "cannot start a task's thread". So did `solve`, if only its ninth thread was refused. With no thread at all, `solve`, `check` and `plan` panicked and exited with 101.

**Cause.** A task's failure could reach its presolve only as a panic. `check` started its workers with a call that panics, as libraries do.
Three wordings of the failure also hid two of them from a certificate's collector, which tries again with fewer threads only if it knows the cause.

**Fix.** There is one wording, and a task's failure unwinds as a value, with nothing printed (`search/threads.rs`). `solve` then gives its best tree and saves it. `check` works with the threads that it gets.
A library's panic at a refused thread ends any command with an error and exit code 4 (`cli/no_threads.rs`).

**Test.** `a_solve_says_so_whichever_thread_is_refused` and `a_check_does_without_its_workers` refuse each thread in turn.

**Cost.** None.
