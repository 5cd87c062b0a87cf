# A peer of 0.2 at a new address could not join an upgraded fleet

Class 2. Fixed.

**Seen.** Every peer had been upgraded, and one of 0.2 was started at an address that none of them knew. It stayed alone for good, and no log said why. That is the first step of the way back wherever a restart changes the address.
In a fleet of one site it took itself for a new fleet, and acknowledged jobs that no other peer ever heard of.

**Cause.** A peer calls a stranger in the older of its two versions. For 0.2 that is version 8, which this release cannot read. At its old address such a peer is called by the fleet, in version 9, so that case worked.

**Fix.** The sender comes first in every version's message. A peer reads that much of a call in version 8, and calls back at its next beat (`version::older_caller`).

**Test.** `a_newcomer_of_the_previous_release_is_called_back`, in `sim/src/tests/membership.rs`. With the real 0.2, four newcomers of four now join, where none did.

**Cost.** None.

**Tried.** On paper, to answer at once. The reply to that is in version 8 too until the old peer's next beat, so the two would call each other as fast as they could.
