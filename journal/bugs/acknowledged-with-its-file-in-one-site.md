# A job or a tree was acknowledged while its file was in one site

Class 2. Fixed. Found by the outside test of clients' histories.

**Seen.** A client's first try broke off. A second site copied the file and was then replaced. The retry got `optimal` at once, and the loss of the first site took the file and the edges. Any later tree of a running job was shown in the same way.

**Cause.** A vote needed no file once two sites had ever had it.

**Fix.** [Each poll counts the disks that hold the file now](../holding-now.md). Only what is known to be acknowledged is excused, and never for a submission. The simulator's `durability` again wants verdict and file on the same disks of two sites. For a submission it now wants them there since the request.

**Cost.** While a file is in one site, its job's new trees, its end and a repeated submission wait for the copy. A peer without a quorum no longer answers a repeated submission of a proved job.

**Test.** `a_repeated_submission_waits_for_two_sites_to_hold_its_file_and_a_read_does_not` and the three after it, in `crates/sim/src/tests/copies.rs`.
