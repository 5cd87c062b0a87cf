# A new fleet of one that moves in its first moment waits for its old address

Class 5. Open.

**Seen.** `gridwise sim --seed 2000263552` at 68ab4473, and at 6c85a7a4 too. The only peer lost its power 4 ms after its first boot, and came back at another address.
It refused every submission, since "most of its machines are silent", and asked for `gridwise recover`. There was no job yet, so nothing was lost.

**Cause.** Its roster had reached the disk, and its identity had not. So it took its own old entry for another machine, and one of two is too few to [found a fleet](rival-founding-strands-a-job.md).

**Fix.** None yet, and none was tried. A peer could store its first roster only after its identity. Until then `recover` founds the fleet, as the refusal says.

**Test.** `a_lone_peer_that_moves_before_its_identity_is_stored_founds_its_fleet`, in `sim/src/tests/founding.rs`, an expected failure. It also shows that `recover` works.

**Cost.** None.
