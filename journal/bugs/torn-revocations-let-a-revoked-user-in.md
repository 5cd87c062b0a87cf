# Peers with torn revocations let a revoked admin delete a job

Class 2. Fixed.

**Seen.** By the outside test of histories. Four of six peers stored a revocation. After a blackout two of them stayed dark, and the file `revocations` was torn at the other two. The admin then cancelled and forgot a job.

**Cause.** A damaged line was dropped unsaid. The disk kept its identity, so a quorum formed in which nobody had the revocation.

**Fix.** The file has a [witness](../witnesses.md). If it is torn, emptied, deleted or old, the disk counts as a copy, and forgets when it was last in touch. If a line is broken, what is left counts as news, since it may have lost that a machine's revocation was missed. A file of an earlier release must consist of whole lines. The note by which a late peer restarts had no checksum either, and has one now.

**Test.** `a_disk_answers_for_nothing_that_harm_to_any_file_has_taken` and `a_late_peers_note_is_not_believed_with_any_bit_flipped`, in `peer/store/tests.rs`.

**Cost.** If the sound disks do not meet every quorum, the fleet waits for the dark keepers or for `recover`.
