# A `solve` that could not start a thread showed a tree that it had not saved

Class 2. Fixed. Found by the second test of saved runs.

**Seen.** It failed with a tree of 30731. `--resume --gap 1` started afresh, and gave 31764.

**Cause.** A failure skipped the last save.

**Fix.** A lack of threads is followed by a save. A panic or a refusal by the checker still is not, since `--resume` would believe that run's bounds.

**Test.** `a_run_that_cannot_start_a_thread_saves_the_tree_that_it_shows` in the end-to-end `saves.rs`.

**Cost.** None.
