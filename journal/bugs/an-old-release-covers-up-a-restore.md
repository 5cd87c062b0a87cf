# A restore from hard links passes for the disk if a release before 0.5 has run on it since

Class 2. Fixed. Found by the outside test of [an earlier fix](a-restore-whose-backup-was-gone-passed-for-the-disk.md).

**Seen.** Six peers of 0.4 cancelled a job. Five were put back from an earlier `cp -al`, and the backups were deleted. They ran 0.4 for a second more, and were upgraded.
None called its disk a copy, and they showed the job as running until the sixth returned. 0.4 shows that too, if it is asked.

**Cause.** 0.4 does not notice this restore, and stamps what it then writes as its own. All that is left is that some files have changed since their birth, as after any `chown`, or a backup by links that was never used.

**Tried.** To take a disk for a copy if the fleet's mark has changed at any time since its birth. That catches these five.
But it also catches every disk that was ever backed up by links, and every one that the Kubernetes manifest of 0.4 has mounted twice. With one dead machine, such a fleet would refuse after its upgrade until an operator acted.
And it misses a restore of only the records, once 0.4 has written them again. Those disks are [snapshots](two-snapshots-take-an-answer-back.md).

**Built, and undone.** 907094e2 counted every directory from before 0.5 as a copy, which closed this and deleted 170 lines. The outside test of upgrades then broke (`upgrade-in-faults` from 0.3, seed 383427680):
with one keeper's disk wiped during the upgrade, nine well peers refused until `recover`, which can take answers back too. That fault is common, and this one needs a restore by links and another run of the old release, which shows the old answer itself.

**Fix.** A kind of evidence between the two. A directory from before 0.5 whose fleet's mark has changed since its birth gets the note `linked`. It counts as a copy while any keeper is unheard, who may know better, and as merely restarted once all are heard or replaced.
So the five wait for the sixth, and a wipe during an upgrade costs nothing. A restore of only the records, on which 0.4 has run, leaves no sign at all, and is a snapshot.

**Cost.** A fleet that comes straight from 0.4 or before, whose directories were backed up by links or given another owner, refuses after that upgrade while a keeper is dead. It needs that machine, an empty one at its address, or `recover`.

**Test.** `a_restore_from_links_is_suspected_though_the_old_release_has_run_since` in `peer`, and `a_disk_that_may_be_a_copy_counts_as_one_only_while_a_keeper_is_unheard` in `protocol`.
