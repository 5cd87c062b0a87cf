# A peer with no memory for two rounds of tiles spun

Class 4. Fixed.

**Seen.** In 4 of 5,000 random runs of the simulator, once its jobs were made too large to fit a peer together: "peers spin".

**Cause.** A peer chose a round to help with, and woke itself at once to open it. The job found no room, so it was no longer ready, and the other round was chosen. That freed the first again.

**Fix.** The choice wakes the peer only if the job has its room. Getting one wakes it anyway.

**Test.** `a_peer_with_no_room_for_either_of_two_rounds_does_not_spin`, in `crates/sim/src/tests/turns.rs`.

**Cost.** None.
