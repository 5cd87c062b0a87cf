# A peer panicked when its machine had no thread to give, and exited with the code for a wrong setting

Class 4. Fixed.

**Seen.** With `pthread_create` failing, a leaf exited with code 2 within a minute, and the other peers lost the tasks that save their lists.

**Cause.** Tokio ends idle blocking threads after 10 s, and panics if it then has none and can start none. Every error of `gridwise peer` was a 2, on which supervisors give up.

**Fix.** Each runtime starts a blocking thread at once, and keeps those that it has. A panic, or an error that says that the machine is short of something or that its disk failed, now exits with 4.

**Test.** end to end, `machine`: `a_peer_needs_no_new_thread_to_store`, `a_peer_that_cannot_start_its_threads_does_not_blame_its_settings`.

**Cost.** A peer keeps as many idle threads as its disk ever needed at once, which is at most 80 for each of two runtimes.
