# Under Slurm, a job that began before the last had ended started an empty fleet

Class 2. Fixed. Found by the outside test of the fixes for copies.

**Seen.** Every site was cancelled and submitted again, and got other nodes. The old peers took 2 s to exit. The new fleet was ready, and listed no job.

**Cause.** [The takeover](a-requeue-started-an-empty-fleet.md) passed over a directory that was locked at its one try.

**Fix.** It waits up to two minutes in all for the locks. Locks may not reach across nodes on every shared file system, so the upgrade also says to wait for `squeue`.

**Cost.** A second job that is meant to run beside the first, in the same site and directory, starts two minutes later.

**Test.** `a_new_job_waits_for_the_peers_of_the_last_to_leave` in the end-to-end `slurm.rs`. It has stand-ins for Slurm.
