# A thread waited for a task that it was in the middle of

Class 4. Fixed.

**Seen.** In one of some sixty runs on four threads, `drops-demanding` did nothing from its third round until its time limit. Its last turn had no work, and lasted 18 s.

**Cause.** We worked it out from the code and that log, and did not catch it again. A thread that waits at the end of a scope takes any work of the pool. Within a background task it took the piece's next turn, which waited for that task.

**Fix.** A [mesh](../mesh-lp.md) is called back before its turn ends. Any other wait ends at once on the thread that is running its task. A thread may also be within a piece of a heuristic's own solver,
which nothing can tell, so the wait for a heuristic ends after 10 s.

**Test.** `a_thread_that_is_in_the_middle_of_a_task_does_not_wait_for_it`, in `steiner/src/share/background.rs`.

**Cost.** In that last case, 10 s.
