# `restore --trust` of a job that was restored already left two jobs of one name

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** `result NAME` then exited with 2, and asked for an id. So it did after an export that was ahead had been restored beside its job.

**Cause.** A name passed only to a job that resumes another, and never to a copy.

**Fix.** Among copies of one job, the name goes to one that no other beats in cost, bound or proof, or to its successor (`cli/copies.rs`). If each is better in something, or two were resumed, a command still asks for an id.
To list the second copy as resuming the first would have kept the first from being resumed, and could have passed the name to a dearer tree.

**Test.** `vouching_for_a_restored_job_leaves_it_its_name` and `an_export_that_is_ahead_of_the_fleets_job_is_restored_beside_it_once` in the end-to-end `exporting.rs`.

**Cost.** Such a name takes one more read for each copy.
