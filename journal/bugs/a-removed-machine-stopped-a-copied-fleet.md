# A fleet whose disks were all copied waited for ever for a machine that had been removed

Class 2. Fixed. Found by the outside test of the fixes to copies. No release had it.

**Seen.** A machine was stopped, and taken off with `peers remove`. Later the other three data directories were copied, as for a move. Every read was refused. 0.4 answered.

**Cause.** Copies [wait for their roster](copies-overlooked-their-roster.md), which keeps the dead and knows nothing of removals.

**Fix.** The host tells the protocol at its boot which disks are off the list of machines. Copies wait for such a one only if it has been heard of since the boot, or is still a keeper.

**Cost.** A removed machine that returns after the backup is like one that joined after it: only `--join` makes the copies wait for it. Promise 4 says so.

**Test.** `copies_of_all_disks_wait_for_no_machine_that_was_removed`, in `end_to_end/wiping.rs`.
