# Some restored disks were taken for the originals

Class 2. Fixed.

**Seen.** Both disks of a site were put back to an earlier state, and a cancelled job was shown as running while its holders were cut off. It took one of these:

- only the files that differed were copied back, with new times, as `rsync -rc` does;
- a backup from before the upgrade was restored with a plain `cp -r`;
- the job's record was deleted, and nothing else;
- a backup of hard links, as `cp -al` makes, was linked back into the same directory.

**Cause.** The first leaves the anchor alone, and no file younger than its contents. The second has no anchor. And only a record that was there could count as damaged. A link is the same file, with the same birth.

**Fix.** Each record has a [witness](../witnesses.md), which shows all four, hard links included. A directory from before 0.5 has none, and is judged once by the times of its files (`peer/store/earlier.rs`).

Some restores of such a directory leave no sign, since the release that wrote it left none: hard links that are put back if [the backup is then gone](a-restore-whose-backup-was-gone-passed-for-the-disk.md) and [the old release runs again](an-old-release-covers-up-a-restore.md), a slow plain copy from 0.2 that begins with the fleet's mark, and a job that is deleted [with all that would tell of it](a-deleted-record-took-a-proved-job-off-the-list.md).
They are snapshots. No one such disk takes an answer back, but [two can](two-snapshots-take-an-answer-back.md).

**Test.** `every_way_to_restore_a_backup_is_noticed_whatever_was_written_since` in `peer/src/store/tests.rs`. In `peer/tests/store.rs`: `a_copy_is_told_from_the_original_until_the_peer_has_taken_note`, `a_plain_copy_of_what_an_older_release_wrote_is_told_from_the_original`, `hard_links_that_are_put_back_are_told_from_those_that_are_only_kept` and `a_record_that_is_gone_beside_what_an_older_release_left_counts_as_damaged`.

**Cost.** That of the witnesses.
