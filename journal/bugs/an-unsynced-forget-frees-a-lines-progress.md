# A deletion that no disk has yet frees the progress of the jobs before it

Class 2. Fixed. Found by the simulator, with seed 9600000729 at 51dd9e28. No release had it.

**Seen.** A client forgot the last of a line of resumed jobs. In the same instant a peer deleted the plans of the earlier ones. A blackout then would have brought the last job back, and the others without their progress.

**Cause.** The search for a job's heir passes over forgotten jobs, and went by what was in memory.

**Fix.** Nothing is freed until each deletion that was passed over is on this disk, or acknowledged (`truth/jobs.rs`).

**Test.** `a_deletion_that_no_disk_has_frees_no_progress_of_its_line` in `crates/sim/src/tests/resuming.rs`.

**Cost.** None.
