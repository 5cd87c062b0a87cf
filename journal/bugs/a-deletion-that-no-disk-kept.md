# The simulator holds the fleet to a deletion that damage took from every disk

Class 5. Fixed.

**Seen.** Seed 7100344840, at a2b56a41 and d47904fd: a quorum shows as optimal a job that was acknowledged as forgotten.

**Cause.** The check's. Four disks stored the deletion at 10.9 s, and the last of them lost it at 28.5 s. `is_on_no_disk` (`checks/changes.rs`) excuses that until a second deletion reaches a disk at 64.57 s. From then the first acknowledgement binds again.

**Tried.** To excuse also the calls that were sent before that write. The seed then fails on a call that is sent about 20 ms after it.

**Fix.** Once no disk holds a deletion, only a new acknowledgement binds the fleet to it. Real peers also [brought a job back while a holder was left](torn-records-brought-a-forgotten-job-back.md), which this does not excuse.

**Test.** `only_a_new_acknowledgement_binds_once_no_disk_has_the_deletion`, in `checks/changes.rs`.
