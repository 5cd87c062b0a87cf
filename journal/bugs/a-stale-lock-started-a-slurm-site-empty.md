# A crashed node's lock made a Slurm site start with empty directories

Class 4. Fixed. Found by reading the script.

**Seen.** With stand-ins for Slurm, a directory stayed locked for five minutes after its job had ended, as a shared file system may keep it after a crash. The next job's node got a new, empty one. Later jobs take the last used, so the old one was never used again.

**Cause.** A lock that lasted 120 s was taken for that of another running job.

**Fix.** A file beside each directory names the job that last ran a peer there. If that job no longer runs, or is this one requeued, the directory is dealt out though it is locked, and only its node waits.
It stops if another job takes the directory first. Without that it stood idle for as long as that job ran.

**Cost.** One call of `squeue`. A lock that is never freed keeps one node idle, which says so. A directory that only an earlier script has used names no job, and is treated as before. So are all if `squeue` fails.

**Test.** `a_lock_that_outlives_its_job_is_waited_for_and_a_running_jobs_is_not` and the next in `end_to_end/slurm.rs`. It was not tried under Slurm, or on a shared file system.
