# A peer with no memory for two rounds of tiles spun

Class 4. Fixed.

**Seen.** In 4 of 5,000 random runs of the simulator, once its jobs were made too large to fit a peer together: "peers spin".

**Cause.** A peer chose a round to help with, and woke itself at once to open it. The job found no room, so it was no longer ready, and the other round was chosen. That freed the first again.

**Fix.** A round that waits for room stays chosen (`pool/scheduler.rs`).

**Test.** `a_peer_with_no_room_for_either_of_two_rounds_does_not_spin`, in `crates/sim/src/tests/rooms.rs`.

**Cost.** The peer helps with no other round meanwhile.

**Tried.** To leave out only the waking. The job still went in and out of being ready at every event. In 1 of 5,000 runs three idle peers then asked each other for its work without end.
