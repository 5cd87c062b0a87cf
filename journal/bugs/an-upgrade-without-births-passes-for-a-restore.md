# With no times of birth and a dead machine, the upgrade from 0.4 waits for an operator

Class 5. Cannot be fixed. Found by reading the store.

**Seen.** Three peers of 0.4 ran on disks that report no births, as NFS 3 does. One died, and the other two served. After the upgrade both called their disks copies, and refused while the dead one was silent. With births they served. Nothing is lost.

**Cause.** 0.4 marked its records by their births. Without those it left only the anchor, which a restore in place need not touch.

**Why it stays.** 0.4 wrote a record by making a file and renaming it. So does `rsync -r` when it puts an old record back, and it leaves the anchor alone if the backup has kept its time. Both leave the same names, contents and inodes, and times that the other could have left.
Times of change would show `cp -a` and `rsync -a`, but not that. A rule that believes the first directory believes the second, and [a forgotten job then runs again](the-times-of-files-stood-for-a-disks-history.md).

It befalls a directory once. Take dead machines out of `--join` for that upgrade.

**Test.** `nor_is_an_upgrade_a_restore_where_there_are_no_births` in `peer/src/store/tests.rs`, as an expected failure.
