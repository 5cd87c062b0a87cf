# `restore --trust` of a job that was restored already leaves two jobs of one name

Class 5. Open. Found by the outside test of the operator's tools.

**Seen.** `result NAME` then exits with 2, and asks for an id.

**Cause.** Nothing says that the second copy stands for the first.

**Why it stays.** No fix was built. Forgetting the first copy ends it.

**Test.** `vouching_for_a_restored_job_leaves_it_its_name` in the end-to-end `exporting.rs`, as an expected failure.
