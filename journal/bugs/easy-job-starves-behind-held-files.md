# An easy job stayed queued for as long as two jobs with large files ran

Class 4. Fixed.

**Seen.** On peers of 512M that searched two files of 91 and 83 MiB, an easy job at priority 8 was still `queued` after 25 s. So was one behind 760 tiny hard jobs on peers of 4G, and a third hard job never began.

**Cause.** A job was admitted only while all parsed files but the largest fitted a quarter of the memory, and an admitted job never gave way.

**Fix.** Memory is held in turns (`schedule/pool/rooms.rs`). A job that has held it for 30 s gives way to one that waits. Its workers yield, its best tree and bound go into the verdict,
and its search is closed to what a checkpoint holds. A new job whose turn at a thread has come does not wait for that: it is let in as a guest, if the host finds the memory to parse it.

**Test.** `searches_that_do_not_fit_together_take_turns_and_let_an_easy_job_pass` and `a_search_that_has_given_way_keeps_its_progress_and_can_be_stopped_and_resumed`, in `crates/sim/src/tests/rooms.rs`.
On real peers: `an_easy_job_does_not_wait_for_two_large_files`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** Only where the jobs do not fit together. Each turn parses the file again, and waits some seconds for its subtrees to be rescued.
Peers take their turns independently, so two that cannot see each other's claims may search the same subtree.
