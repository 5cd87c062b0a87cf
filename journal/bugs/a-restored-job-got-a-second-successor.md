# A restored job got a second successor

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** A job and its successor were both restored. `resume` of the first made a third job, from the older tree.

**Cause.** A successor's id follows from its predecessor's, and a restored job's does not. Only the list linked them.

**Fix.** `resume` goes by that link.

**Cost.** Resuming a restored job takes a list of the jobs.

**Test.** `a_restored_line_gets_no_second_successor` in the end-to-end `exporting.rs`.
