# A valid export was refused for good during an upgrade

Class 5. Fixed.

**Seen.** In the check of the promises, `upgrade` got 409 for the restore of a job with prizes while a peer of 0.2 was alive (P25).

**Cause.** [The fix for the way back](new-files-break-the-way-back.md) refuses what 0.2 cannot read, and restores take the same path.

**Fix.** A restore gets 503 with the same reason, since it will be taken once the upgrade is over.

**Test.** `an_export_that_the_previous_release_cannot_read_is_put_off_and_not_refused`, in `crates/cli/tests/end_to_end/exporting.rs`.

**Cost.** `restore` tries for as long as its patience before it says so.
