# `restore` left a job with a worse tree than its export

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** After `recover` had left a job an older tree, `restore` exited with 0, and no job had the export's.

**Cause.** It took any job of that id for the export.

**Fix.** An export with a cheaper tree, or with a proof that the fleet's job stopped short of, is restored under a new id.

**Cost.** None.

**Test.** `an_export_that_is_ahead_of_the_fleets_job_is_restored_beside_it_once` in the end-to-end `exporting.rs`.
