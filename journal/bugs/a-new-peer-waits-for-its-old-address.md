# A new fleet of one that moves in its first moment waits for its old address

Class 5. Fixed.

**Seen.** `gridwise sim --seed 2000263552` at 68ab4473, and at 6c85a7a4 too. The only peer lost its power 4 ms after its first boot, and came back at another address.
It refused every submission, since "most of its machines are silent", and asked for `gridwise recover`. There was no job yet, so nothing was lost.

**Cause.** Its roster had reached the disk, and its identity had not. So it took its own old entry for another machine, and one of two is too few to [found a fleet](rival-founding-strands-a-job.md).

**Fix.** A peer writes no roster until its identity is stored. And a stored roster of one is ignored, since that one is its writer. That covers a disk which 0.3 has left so.

**Test.** `a_lone_peer_that_moves_before_its_identity_is_stored_founds_its_fleet` and `no_roster_is_written_before_the_identity`, in `sim/src/tests/founding.rs`.

**Cost.** A new disk's first roster is written a beat later.

**Tried.** On paper: counting one machine fewer if no stored entry is this peer's. The next roster would hold both entries, so a second restart would bring the bug back.
