# A restore from hard links passes for the disk if a release before 0.5 has run on it since

Class 2. Fixed. Found by the outside test of [an earlier fix](a-restore-whose-backup-was-gone-passed-for-the-disk.md).

**Seen.** Six peers of 0.4 cancelled a job. Five were put back from an earlier `cp -al`, and the backups were deleted. They ran 0.4 for a second more, and were upgraded.
None called its disk a copy, and they showed the job as running until the sixth returned. 0.4 shows that too, if it is asked.

**Cause.** 0.4 does not notice this restore, and stamps what it then writes as its own. All that is left is that some files have changed since their birth, as after any `chown`, or a backup by links that was never used.

**Tried.** To take a disk for a copy if the fleet's mark has changed at any time since its birth. That catches these five.
But it also catches every disk that was ever backed up by links, and every one that the Kubernetes manifest of 0.4 has mounted twice. With one dead machine, such a fleet would refuse after its upgrade until an operator acted.
And it misses a restore of only the records, once 0.4 has written them again. Those disks are [snapshots](two-snapshots-take-an-answer-back.md).

**Fix.** No program can tell: a backup by links that is deleted unused leaves the same names, contents and times, on a peer that was merely away for the cancel. But none needs to.
Every directory from before 0.5 now counts as a copy at its first start, as it did on NFS 3 already. That deleted all that judged it by its times, which 550fb3df has in `peer/src/store/earlier.rs`.

**Cost.** The upgrade from 0.4 or earlier waits for every keeper, for `--join` and for the roster. Its steps asked for that already. One who skips them needs `recover` now, where mostly they did not.
A directory that 0.5 has adopted keeps its verdict.

**Test.** `a_directory_from_before_the_witnesses_is_a_copy_once_and_so_is_its_backup` in `peer/src/store/tests.rs`. It replaces the tests of that judgement, some of which wanted such a directory to be believed.
Three tests in `peer/tests/store.rs` fill a directory by hand, and now expect it to count as a copy.
