# A job was set aside for a cursor that a cancelled job had left

Class 4. Fixed.

**Seen.** On a peer of 180M, a search was cancelled at 112 MiB. The next job, which alone is proved in 90 MiB, ended `failed` within 2 s, every time: "needs more memory than any peer has".

**Cause.** A thread keeps its last cursor and tiler, for ten seconds if it is idle, and for as long as it presolves. A shortage freed them before the peer measured again, and nothing said that they had been there.
So all seemed to be the running job's. [An earlier fix](a-job-was-blamed-for-the-last-ones-cursor.md) had covered only a second shortage. The same went for parsed files that the host keeps.
And a peer that had just ended a search counted as idle, so it could refuse an upload or an import for good, for want of the room that a cursor took.

**Fix.** The threads know whose state they keep (`local/threads.rs`), and a shortage says whether any was another job's. Nobody is blamed then, and the job gets the whole peer in its turns.
That now includes the threads, which free what they keep for others when it begins. So its next shortage is its own, even in a stream of other jobs.
Kept files count like requests. A peer has its threads free everything before it calls itself idle (`Question::FreeIfIdle`).

**Test.** `a_job_is_not_failed_for_the_cursor_that_another_has_left`, in `cli/tests/end_to_end/limits.rs`.

**Cost.** A job that really is too large may take one more try at each peer. An import that is too large may get one 503 before its 413.
