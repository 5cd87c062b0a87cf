# A backup by hard links just before the upgrade makes every disk a copy

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** The peers of 0.4 were stopped, and backed up with `cp -al`. With one dead machine in `--join`, the upgraded fleet refused until an operator acted.

**Cause.** A directory from before 0.5 has no witnesses. Its files then have two links, and changed after the peer's last write, just as they do after a restore from links.

**Fix.** A restore changes the directory itself, and a backup does not. Linked files are believed if the directory's time of change, which no tool can set, is within a second of the peer's last write, and before theirs.

**Cost.** If that write took over a second, the disk still passes for a copy, which is the safe side. A restore from links that ends within a second of the newest record that it leaves, and is then backed up by links again, is not noticed.

**Test.** `a_backup_by_links_before_the_upgrade_is_no_restore` in `peer/src/store/earlier.rs`, and `links_before_the_upgrade_make_a_copy_only_if_some_lead_back` in `tests.rs` beside it.
