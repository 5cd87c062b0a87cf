# A job that had lost its file barred its own export, and nothing said how to go on

Class 5. Fixed.

**Seen.** A proved job's file was deleted on every disk. `restore` of its export said only that no peer has the file, however often it was tried.

**Cause.** `restore` leaves a job that the fleet still has, and prints its answer, which needs the file.

**Fix.** The refusal names the job, and says to forget it first. It is then restored.

**Test.** `a_job_that_has_lost_its_file_everywhere_is_restored_as_the_refusal_says`, in `crates/cli/tests/end_to_end/exporting.rs`.

**Cost.** None.

**Tried.** On paper only: to restore it all the same would make two jobs of one name, and to forget it unasked would delete a job whose file is merely out of reach.
