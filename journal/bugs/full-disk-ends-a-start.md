# A peer that started on a full disk exited

Class 4. Fixed.

**Seen.** In the check of the promises, `chaos` saw a peer exit by itself (P32).

**Cause.** Opening the store syncs its folder, and any error there ended the process. That once gave exit code 2, which supervisors take for a wrong setting. Changing it to 4 still left the peer down wherever nothing restarts it.

**Fix.** The peer says so, and tries again each second until there is room.

**Test.** `a_peer_that_starts_on_a_full_disk_waits_for_room`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** Until then it does not listen, and a signal simply ends it.
