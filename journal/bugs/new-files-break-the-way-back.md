# A fleet at `--protocol previous` took jobs that the previous release cannot read

Class 2. Fixed.

**Seen.** Three such peers solved a file with prizes, and went back to 0.2. Every read of that job then got 400. A job with `without=components` did the same, and so did an old peer of a mixed fleet.

**Cause.** A peer accepted whatever its own build could parse.

**Fix.** While any live peer speaks the previous version, a submission or a restore gets 409 if its file has roots, groups, prizes or tiles, or it names a technique that 0.2 lacks (`peer/way_back.rs`). A peer that starts with `--protocol previous` logs each such job that it already holds.

**Test.** end to end: `a_fleet_that_may_go_back_takes_no_job_that_the_previous_release_cannot_read`.

**Cost.** Those kinds of job must wait until the upgrade is complete. One that was taken after that still cannot be read by 0.2, so it must be exported before the way back. Its settings gain a field, `is_new_kind`.
