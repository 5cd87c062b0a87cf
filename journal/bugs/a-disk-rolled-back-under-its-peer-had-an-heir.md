# A disk that was rolled back under its running peer was believed alone

Class 2. Fixed.

**Seen.** By the outside test of [heirs](../heirs.md), on real peers, before any release had them. a1 and b1 acknowledged a cancel that c1 missed. a1's files were rolled back while it ran, as ZFS or a file server can do, and it was restarted 4 s later.
With b1 cut off, a1 and c1 showed the job as running. Release 0.4 refused. The snapshot was played by hard links, which keep the times of birth.

**Cause.** The peer's next write put the newest count over the old one. So disk and memory agreed again, though the disk lacked the cancel.

**Fix.** The count on the disk is read before it is raised. If it is not the last that was written, this boot has no heir (`count_write` in `peer/src/store/baton.rs`).
A rollback that undoes only a write which has yet to be counted still leaves no sign. Nor does one that a client's cache of a file server hides.

**Test.** `a_disk_that_is_rolled_back_under_its_peer_has_no_heir_whatever_is_written_next`, in `peer/src/store/tests.rs`.

**Cost.** One read of 128 bytes for each record that is written.
