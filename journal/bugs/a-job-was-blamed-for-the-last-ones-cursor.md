# A job was set aside for the memory of the job before it

Class 4. Fixed.

**Seen.** Four jobs, each of which fitted alone, were given to a peer of 150M. In more than half of the runs one ended `failed`: "needs more memory than any peer has". The shortage came 20 ms after another job had ended.

**Cause.** An idle thread keeps its last cursor, and a search goes to the thread that has its own. A shortage frees every cursor, but the peer went on believing that each thread had one.
So the next job went back to its empty thread, and the last job's cursor stayed on another. The two did not fit. Both were freed before the peer measured again, so the job took the blame.

**Fix.** A thread whose cursor is freed is known to have none (`local/threads.rs`). The next job then takes the thread that was last at work, which drops the old cursor first. No job failed in the next 17 runs.

**Test.** `a_cursor_that_was_freed_draws_no_task_to_its_thread`, in `crates/local/src/threads.rs`.

**Cost.** None.
