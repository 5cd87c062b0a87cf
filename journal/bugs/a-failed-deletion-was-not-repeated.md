# A forgotten job's file stayed on a disk that had failed for a moment

Class 5. Fixed.

**Seen.** Each call that a peer makes on its data directory was made to hang or to fail for 14 s, in turn, at a start and under requests. Two things were amiss afterwards.
If `unlink` had failed, a job that was forgotten meanwhile kept its file until the peer's next start. If `stat` failed at a start, the peer said that its directory "exists", with the exit code of a wrong setting.

**Cause.** A deletion has no answer, so only the next boot repeated it. And `create_folder` took an error for absence.

**Fix.** The store repeats a failed deletion at each pulse, unless the record has been written again (`peer/store/queue.rs`). `create_folder` passes the error on.

**Test.** `a_deletion_that_failed_is_repeated_unless_the_record_is_written_again` in that file, and `a_folder_that_cannot_be_looked_at_is_not_taken_for_a_missing_one` in `durable`.

**Cost.** None.
