# An export from before 0.5 could take the name from another branch of its line

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** As for [today's exports](a-restored-job-took-another-branchs-name.md), with those that 0.4 really wrote. Each job could still be read by its id.

**Cause.** A restored job followed any earlier namesake with the same file, unless it was known to be on another branch. An old export names no branches, and a new one named only the last four.

**Fix.** That guess is gone, with the digests of files and branches. A job follows another only if ids lead from one to the other (`peer/http/descent.rs`).
A copy names its original, and a resumed job's id follows from that of the job that began its branch. A new export lists its forebears. An old one's answer names one or two.

**Test.** `a_restored_job_does_not_take_the_name_from_another_branch_of_its_line` in the end-to-end `exporting.rs`, and `a_job_follows_only_its_forebears_and_the_nearest_unless_old_exports_leave_gaps` in `descent.rs`, on 1,000 random lines.

**Cost.** If old exports are restored with a gap between them, and without either of the first two jobs of their branch, the name stands for both parts, and a command asks for an id.
It needs no gap if the later job had been restored by such a release, since that kept only the id of its original.
So it may with a gap in a line that has been restored and resumed so often that its forebears no longer fit a job's settings. They take 70 bytes each time.
