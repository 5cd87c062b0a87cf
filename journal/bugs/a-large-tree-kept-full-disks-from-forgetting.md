# Full disks could not forget a large job that had been resumed

Class 4. Fixed. Found by the outside test of [a fix](a-crash-after-a-forget-lost-a-late-proof.md), before any release had it.

**Seen.** Three disks were full, so `resume` of a stopped job with 2.3 million edges got 503. Then `forget` failed too, and freed nothing until room was made by hand. The build before forgot it at once.

**Cause.** The record of the deletion held the job's tree until the successor had stored that, which a full disk cannot. The tree took 288 KB, and the room that is held back for deletions is 256 KiB.

**Fix.** Once a disk has refused a deletion with its tree, the deletion is written without it. The tree waits in memory (`truth/disk.rs`).

**Test.** sim, `forgetting`: `disks_with_no_room_for_a_tree_still_forget_a_job_that_was_resumed_in_vain`.

**Cost.** Such a deletion waits for one retry. If that peer also crashes before the successor has the tree, what only it had found is searched again. Nobody was shown that.
