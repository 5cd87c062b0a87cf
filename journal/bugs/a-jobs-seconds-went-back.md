# A job's `seconds` went back

Class 5. Fixed.

**Seen.** On 6 of 122 reads, in a fleet whose peers were being restarted.

**Cause.** A peer counts a job's age from what its disk last stored, or from zero, until a neighbour's summary tells it better. A summary comes only if something else differs.

**Fix.** The two messages of a poll carry the age, so each read takes the greatest that a quorum knows, and hands its own on.
The time in which no peer runs is still not counted, and an ended job shows the moment at which its end was reached, which is a little before it was acknowledged.

**Test.** `a_peer_that_has_restarted_shows_no_smaller_age` in `crates/sim/src/tests/power_cuts.rs`.
