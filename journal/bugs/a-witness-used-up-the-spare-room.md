# No job could be forgotten once a submission had taken the disks' last inodes

Class 4. Fixed.

**Seen.** By the outside test of the [witnesses](../witnesses.md), before their release. Six disks had one or two inodes left, and a job was submitted. After that `forget` was refused, also after a restart. Release 0.4 took it.

**Cause.** The new record took the last inode, and was left in place with no witness. Its retry then counted as a replacement, borrowed the spare room, and kept that inode for the witness.

**Fix.** A new record goes in place only once its witness has an inode, which it then keeps by a rename. The tally's draft is made before its witness, and a tally that could not be written is tried again with the next record.

**Test.** `a_new_record_is_refused_if_no_inode_is_left_for_its_witness`, in `peer/store/tests.rs`.

**Cost.** None. The upgrade still needs a free inode for each job.
