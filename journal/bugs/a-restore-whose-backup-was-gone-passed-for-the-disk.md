# A restore from hard links whose backup was gone passed for the living disk at the upgrade

Class 1. Fixed. Found by the outside test of the fixes.

**Seen.** Six peers of 0.4 cancelled a job. Five were put back from an earlier `cp -al`, the backups were deleted, and the five were upgraded. None called its disk a copy, and they showed the job as running.

**Cause.** A directory from before 0.5 has no witnesses. A file that had changed after the peer's last write counted as restored only while it had a second link.

**Fix.** Links are not needed for that any more (`peer/store/earlier.rs`). No peer ever changes the fleet's mark, so the disk is a copy if that has changed since the last record's birth. It is too if a record has changed over 5 s after that.

**Test.** `a_restore_from_links_before_the_upgrade_makes_a_copy_however_quick_it_is_and_whatever_follows` in `peer/src/store/tests.rs`, and the one after it.

**Cost.** A `chown` or `chmod` of the files between the old release's last write and the upgrade leaves the same times, and so makes a copy too, [like a backup by links](a-backup-by-links-passes-for-a-restore.md).
If most keepers are copies, a dead machine stops the answers until an operator acts. Kubernetes did that `chown` at every start, so its manifest now has `fsGroupChangePolicy: OnRootMismatch`.
