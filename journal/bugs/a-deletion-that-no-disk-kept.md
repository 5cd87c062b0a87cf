# The simulator holds the fleet to a deletion that damage took from every disk

Class 5. Open.

**Seen.** Seed 7100344840, at a2b56a41 and d47904fd: a quorum shows as optimal a job that was acknowledged as forgotten.

**Cause.** The check's. Four disks stored the deletion at 10.9 s, and all four were rolled back or torn by 11.4 s. `is_on_no_disk` (`checks/changes.rs`) excuses that until a second deletion reaches a disk at 64.57 s. From then the first acknowledgement binds again.

**Tried.** To excuse also the calls that were sent before that write. The seed then fails on a call that is sent about 20 ms after it.

**Not tried.** To let only a new acknowledgement bind, once no disk holds the old one.
