# Keepers that stood still now and then never moved a dead one's weight

Class 2. Fixed.

**Seen.** In the simulator, four of nine peers died, and each of the rest stood still for up to 2.6 s now and then. In 21 of 24 scenes of three such kinds the weight had not moved after 99 s. One more loss would then have needed `recover`.

**Cause.** A keeper that has heard no quorum for 2.5 s may itself have been away, so it began every count of an absence again. So did one that had stood still for 3 s.
A bare majority needs every member, so one stall of any of them in 12.5 s was enough.

**Fix.** A keeper remembers whom it has missed *while it heard a quorum*, and only an answer ends that count (`answers/word.rs`). Those who fell silent together with the quorum are excused as before.
The same scenes now take 17 to 30 s, and one took 48. What is over 12.5 s is three round trips, each of which waits for the slowest peer.

**Test.** `sim/src/tests/starved.rs`.

**Cost.** A keeper that was absent before a long partition gets no new grace when that heals. If it is heard a moment after the rest, it loses its weight and is taken in again.
