# A bare majority waited for an operator if one of its peers had just been restarted

Class 4. Fixed.

**Seen.** By the outside check of the promises, in `absences` and `return-into-a-loss`. Some peers of nine were killed, and four others died just as they started again. Five were well, and refused until an operator ran `recover`.

**Cause.** [One restarted disk is never believed alone](old-disk-takes-a-read-back.md), since it may be a snapshot. We had argued that a peer sees the same bytes either way. That holds for its disk, but not for its machine.

**Fix.** The store counts its synced writes both on the disk and in the machine's memory (`peer/store/baton.rs`). A boot that finds them alike is [the heir](../heirs.md) of those before it, and a seal believes it alone.
[A machine that reboots](a-rebooted-keeper-makes-no-bare-majority.md) has no such memory.

**Test.** `any_minority_may_die_just_as_the_processes_of_another_restart` in the simulator, `a_site_may_die_while_the_peer_of_another_restarts` on real peers, `a_boot_is_an_heir_only_if_the_machines_memory_bears_out_the_last_write` in the store, and `heirs_outvote_a_snapshot` in the model.

**Cost.** Two small writes for each record, with no sync. One more file on the disk, and one in a tmpfs. A pong has one more field.
