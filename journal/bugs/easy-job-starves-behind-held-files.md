# An easy job stays queued for as long as two jobs with large files run

Class 4. Open.

**Seen.** On peers of 512M that searched two files of 91 and 83 MiB, an easy job at priority 8 was still `queued` after 25 s.

**Cause.** A job is admitted only while all parsed files but the largest fit a quarter of the memory, and an admitted job never gives way (`admit_jobs`).

**Fix.** None yet, and none has been tried. Let admitted jobs take turns.

**Test.** `an_easy_job_does_not_wait_for_two_large_files`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
