# `/readyz` let an operator take the quorum down, one peer at a time

Class 2. Fixed.

**Seen.** Nine peers were stopped and wiped one by one, each once all the others passed `/readyz`. After the fifth, the four that were left refused for good.

**Cause.** `/readyz` was content with a margin of 0. And it went by the detector, which takes seconds to doubt a peer, so a script could stop five before it had doubted one.

**Fix.** It passes only if the keepers would outlive any one more loss, or if none is missing, so that waiting would gain nothing (`answers/margin.rs`). A keeper that is asked
probes the others first, and counts only those that answer after the request came. That holds for a peer that was killed as much as for one that said goodbye.

**Test.** `a_fleet_may_shrink_as_fast_as_its_peers_say_that_they_are_ready`, in `sim/src/tests/health.rs`.

**Cost.** At a keeper, `/readyz` takes a round trip between the sites, and up to 1.5 s to fail. With no margin left, every peer fails it for up to 15 s, until the weight has moved.
