# A backup by hard links just before the upgrade makes every disk a copy

Class 5. Open. Found by the outside test of the operator's tools.

**Seen.** The peers of 0.4 were stopped, and backed up with `cp -al`. With one dead machine in `--join`, the upgraded fleet refused until an operator acted.

**Cause.** A directory from before 0.5 has no witnesses. Its files then have two links, and changed after the peer's last write, just as they do after a restore from links.

**Why it stays.** No fix was tried. To believe such a directory would let a restored one vote.

**Test.** `a_backup_by_links_before_the_upgrade_is_no_restore` in `peer/src/store/earlier.rs`, as an expected failure.
