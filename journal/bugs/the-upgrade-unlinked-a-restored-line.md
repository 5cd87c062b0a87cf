# After the upgrade, a restored line's later jobs had lost their links

Class 5. Fixed. Found by the outside test of [an earlier fix](a-restored-job-resumed-as-another-problem.md), which had caused it.

**Seen.** 0.4 restored a line of three jobs. After the upgrade the third was no longer linked to the second.

**Cause.** Such jobs have no digest, and ids can be derived only from a line's first job.

**Fix.** The ids that follow from a line's first job link all of its jobs.

**Cost.** None.

**Test.** `each_job_of_a_line_that_was_restored_with_no_digest_resumes_the_last` in `crates/peer/src/http/listing.rs`.
