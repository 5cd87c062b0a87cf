# A backup by hard links just before the upgrade makes every disk a copy

Class 5. Cannot be fixed. Found by the outside test of the operator's tools.

**Seen.** The peers of 0.4 were stopped, and backed up with `cp -al`. With one dead machine in `--join`, the upgraded fleet refused until an operator acted.

**Cause.** A directory from before 0.5 has no witnesses. Its files then have two links, and changed after the peer's last write, just as they do after a restore from links. A `chown` or `chmod` looks like [one whose backup is gone](a-restore-whose-backup-was-gone-passed-for-the-disk.md).

**Tried.** A restore changes the directory itself, and a backup does not. So linked files were believed if the directory had changed within a second of the newest record's birth, and before they had.
[A cancelled job then ran again](a-quick-restore-passed-for-a-backup.md), and that was undone.

**Why it stays.** Making or deleting any backup overwrites the times at which a restore has changed the files, and sets their counts of links. Only the directory's time is left, and a quick restore leaves the same as a slow last write.

It befalls a directory once, and nothing is lost. Back up by copying, or take dead machines out of `--join` for that upgrade.

**Test.** `a_backup_by_links_before_the_upgrade_is_no_restore` in `peer/src/store/earlier.rs`, as an expected failure.
