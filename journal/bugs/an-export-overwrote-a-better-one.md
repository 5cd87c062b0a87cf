# After `recover`, an export overwrote the last copy of a better tree

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** `recover` left a job an older tree. The next `export --all` to the same folder, by a client with no state, replaced the better export. The client that had made it could not restore it either: `restore` exited with 4.

**Cause.** `export` did not look at the file. `restore` read the fleet's job with `seen`, so just the job that was behind was refused.

**Fix.** A file that is ahead of the fleet's job is kept, with a warning. `restore` sends no `seen` when it compares.

**Cost.** `export` reads each file that it replaces.

**Test.** `an_export_that_is_ahead_of_the_fleets_job_is_restored_beside_it_once` in the end-to-end `exporting.rs`, which now restores with both kinds of client.
