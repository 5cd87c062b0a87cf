# A peer that was told to stop before it served died of the signal

Class 5. Fixed.

**Seen.** SIGTERM in a peer's first moments, or while it waited for a disk that it could not read, gave no exit code 0. A supervisor counts that as a failure.

**Cause.** The handlers were installed only once the API was serving.

**Fix.** They are installed before the disk is opened. Until the peer serves it has no work to hand on, so a signal ends it at once, with 0 (`peer/signals.rs`).

**Test.** `a_peer_that_is_told_to_stop_while_it_reads_its_disk_exits_cleanly`, in `crates/cli/tests/end_to_end/machine.rs`.

**Cost.** None.
