# A restore from hard links passes for the disk if a release before 0.5 has run on it since

Class 2. Open. Found by the outside test of [an earlier fix](a-restore-whose-backup-was-gone-passed-for-the-disk.md).

**Seen.** Six peers of 0.4 cancelled a job. Five were put back from an earlier `cp -al`, and the backups were deleted. They ran 0.4 for a second more, and were upgraded.
None called its disk a copy, and they showed the job as running until the sixth returned. 0.4 shows that too, if it is asked.

**Cause.** 0.4 does not notice this restore, and stamps what it then writes as its own. All that is left is that some files have changed since their birth, as after any `chown`, or a backup by links that was never used.

**Tried.** To take a disk for a copy if the fleet's mark has changed at any time since its birth. That catches these five.
But it also catches every disk that was ever backed up by links, and every one that the Kubernetes manifest of 0.4 has mounted twice. With one dead machine, such a fleet would refuse after its upgrade until an operator acted.
And it misses a restore of only the records, once 0.4 has written them again. Those disks are [snapshots](two-snapshots-take-an-answer-back.md).

**Built, and undone.** 907094e2 counted every directory from before 0.5 as a copy, which closed this and deleted 170 lines. The outside test of upgrades then broke (`upgrade-in-faults` from 0.3, seed 383427680):
with one keeper's disk wiped during the upgrade, nine well peers refused until `recover`, which can take answers back too. That fault is common, and this one needs a restore by links and another run of the old release, which shows the old answer itself.
A kind of evidence between the two, doubted only while a keeper is unheard, would serve both. It was not tried.

**Test.** `a_restore_from_links_makes_a_copy_though_the_old_release_has_run_since` in `peer/src/store/tests.rs`, as an expected failure. The one after it has the disks that the attempt took for copies.
