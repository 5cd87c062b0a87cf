# A file that has rotted without a trace counts as a copy until it is read back

Class 2. Open. Found by reading the code.

**Seen.** In the simulator, two of a file's three copies change their bytes, but not their lengths. `may-wipe` says yes for the third.

**Cause.** [A look](../holding-now.md) compares a file's length, inode and time. Only the scrub reads it, at 1 MiB a second, and every start does.

**Fix.** None yet. `may-wipe` could have the disks that stay read back all that they hold, which takes hours for a long history. An operator gets the same by restarting those peers one at a time, and waiting for `/readyz`.

**Test.** `a_file_that_has_rotted_without_a_trace_is_no_copy` in `crates/sim/src/tests/copies.rs`, which is expected to fail.
