# A crash just after a deletion lost the proof that the job's successor was to get

Class 2. Fixed. Found by a reading of [an earlier fix](forgetting-cost-a-line-its-late-proof.md).

**Seen.** A site that was cut off proved six jobs, which the rest cancelled, resumed and forgot. It was killed as the deletions reached its disk. In one run of three on real peers a successor stayed unproved, and no disk had the search.
In the simulator it took no crash either, if the tree had been let go from memory.

**Cause.** The deletion replaced the job's record, while its tree waited in memory alone. That copy was dropped once the successor had it, also in memory. A tree that was only on the disk did not wait at all.

**Fix.** The record of a deletion holds the last verdict until the successor's record has it, or the keepers say that there is none. It is then written again without it (`truth/lineage.rs`).
A tree that is only on the disk is read first. A peer that has missed a machine's revocation drops such a verdict, like any that no quorum holds.

No crash was found to undo an acknowledged deletion or to leave data behind, before this change or after it.

**Test.** sim, `heirs`: `a_late_proof_outlives_a_crash_just_after_its_deletion_is_stored` and `a_late_proof_that_is_only_on_the_disk_is_read_before_the_deletion_replaces_it`.
`forgetting` crashes one, two or all peers at 120 moments of a deletion, and then looks at every disk.

**Cost.** Forgetting an unproved job takes one more small write at each peer, and may take a read. Its tree stays on the disk as long as its ledgers do. If that read fails, or [the disk refuses the longer record](a-large-tree-kept-full-disks-from-forgetting.md), the deletion goes ahead without the tree.
Records have [format 12](a-released-format-changed-under-its-number.md).
