# The end of a job that its peer can only just read is never shown

Class 4. Fixed.

**Seen.** By the outside test of the operator's tools. A lone peer set Aachen aside within a second, and `submit --wait` got 503 for good.

**Cause.** An ended job with no tree has its file parsed only to complete its notes, and the read fails if that does (`describe_in_turn`, in `peer/src/http/answer.rs`).

**Fix.** If neither this peer nor a larger one can open the file, the verdict is given with the notes that the record has. The last of them says that they may be cut short.

**Test.** `a_job_that_was_set_aside_is_shown_by_a_peer_that_cannot_read_its_file`, in the end-to-end `tight_memory.rs`.

**Cost.** None.
