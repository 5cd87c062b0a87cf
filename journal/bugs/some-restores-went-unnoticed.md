# Some restored disks were taken for the originals

Class 2. Fixed.

**Seen.** Both disks of a site were put back to an earlier state, and a cancelled job was shown as running while its holders were cut off. It took one of these:

- only the files that differed were copied back, with new times, as `rsync -rc` does;
- a backup from before the upgrade was restored with a plain `cp -r`;
- the job's record was deleted, and nothing else;
- a backup of hard links, as `cp -al` makes, was linked back into the same directory.

**Cause.** The first leaves the anchor alone, and no file younger than its contents. The second has no anchor. And only a record that was there could count as damaged. A link is the same file, with the same birth.

**Fix.** [Witnesses](../witnesses.md) have since replaced this. The store stamps each record as changed a microsecond before its own birth, which no copy keeps, with or without its times. In a directory with no anchor, a copy shows by a job's file that is older than the fleet's mark, or by all files being born within a tenth of a second (`peer/store/copies.rs`).
A record that is missing beside its ledgers counts as damaged. A record that has a second link, and whose links have changed since the last record was born, makes its disk a copy: a peer goes on writing after a backup.

Some restores still leave no sign, and count as snapshots: hard links that are put back into the same directory if the backup is then gone, a slow plain copy from 0.2 that begins with the fleet's mark, and a job that is deleted [with all that would tell of it](a-deleted-record-took-a-proved-job-off-the-list.md). No one such disk takes an answer back.

**Test.** In `peer/tests/store.rs`: `a_copy_is_told_from_the_original_until_the_peer_has_taken_note`, `a_plain_copy_of_what_an_older_release_wrote_is_told_from_the_original`, `hard_links_that_are_put_back_are_told_from_those_that_are_only_kept` and `a_record_that_is_gone_beside_its_ledgers_counts_as_damaged_once`.

**Cost.** Two more system calls for each write. `touch` on a record makes its disk a copy at the next start. So does a backup by hard links, or a `chown` beside one, if the peer has written nothing since.

**Tried.** On paper. The anchor's time of change alone would catch all hard links, but also each `chown`, which Kubernetes does at every start.
