# A stopped job whose file was lost everywhere kept a peer from being ready

Class 4. Fixed.

**Seen.** In the simulator. Every copy of a job's file was lost, and the job reached its time limit. A wiped peer fetched its progress, and then said for good that it had "yet to write 1 jobs to its disk".

**Cause.** A peer that has never had the file stores no end, so that a broken upload stays off the list. The disk went by that record to choose between a running job's ledgers and a stopped job's, and so wrote neither.

**Fix.** Progress that is kept is written, whatever the record says (`truth/disk.rs`).

**Test.** `a_stopped_job_whose_file_is_lost_everywhere_still_has_its_progress_stored`, in `crates/sim/src/tests/quorum.rs`.

**Cost.** None.
