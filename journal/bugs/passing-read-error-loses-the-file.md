# One failed read of a job's file hid it until the peer was restarted

Class 2. Fixed.

**Seen.** Three peers had no descriptor to spare for 3 s, while a client asked each for an old job. From then on all said that they lacked its file, and all were ready.

**Cause.** The host answered a failed read, and one that its queue had no room for, as it did a missing record. The peer never looked again. Ledgers and plans were read in the same way, and then written over.

**Fix.** `Event::Read` carries the error. The read is repeated at every beat (`base/reads.rs`), and meanwhile the peer logs it, fails `/readyz`, does not vote for that job and writes over none of its progress. A file is named by its digest, so a neighbour's copy may replace it, which mends a bad sector. A full queue no longer drops deletions either.

**Test.** sim, `storing`: `a_file_that_could_not_be_read_once_is_read_again`, `progress_that_cannot_be_read_is_not_written_over`. One seed in six now has disks whose reads and writes fail, and a failed write may still land.

**Cost.** None on a well disk.
