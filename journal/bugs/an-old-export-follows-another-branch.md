# An export from before 0.5 can take the name from another branch of its line

Class 2. Open. Found by the outside test of the operator's tools.

**Seen.** As for [today's exports](a-restored-job-took-another-branchs-name.md), which were then no different. Each job can still be read by its id.

**Cause.** The export does not say which copies were resumed on the way to it. Nor does a new one, beyond the last four.

**Why it stays.** No fix was built. A job that went to another fleet, was resumed there and came back looks the same, and should keep the name. Where the line's first job was restored, the ids would tell the two apart.

**Test.** `an_export_without_branches_follows_no_job_of_another_branch` in `peer/src/http/listing.rs`, as an expected failure.
