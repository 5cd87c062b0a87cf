# `may-wipe` counted a file that had rotted without a trace

Class 2. Fixed. Found by reading the code.

**Seen.** In the simulator, two of a file's three copies changed their bytes, but not their lengths. `may-wipe` said yes for the third.

**Cause.** [A look](../holding-now.md) compares a file's length, inode and time. Only the scrub read it, at 1 MiB a second, and every start.

**Fix.** Before a yes, the disks [read back](../holding-now.md#before-a-wipe) every record, file, plan and ledger, past the kernel's cache. What is amiss is mended, and counts only then. A plan that its peer has no memory to read is in doubt.

**Cost.** Each yes takes a second inventory, and one read of the whole history at each keeper and gateway. A request waits 22 s for that, and then says no until it is done. A read-back of over 10 s serves later questions for ten minutes, or for as long as it took, so rot within that time goes unseen.

**Test.** `what_has_rotted_without_a_trace_is_no_copy_until_it_is_mended` in `crates/sim/src/tests/wiping.rs`, and its like in the end-to-end `wiping.rs`.
