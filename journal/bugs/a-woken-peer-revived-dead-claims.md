# A peer that woke from a pause brought a dead peer's claims back

Class 5. Fixed.

**Seen.** In `random-kills` a rescue now and then took 24 to 26 s. The same scenario without its spare, in the simulator, gave 22 to 30 s in 3 runs of 100.

**Cause.** The fleet's, and not the measure's. A claim travels with the time that it has left. A paused peer reads its messages up to 12 s late, so it took the claims of peers that had died meanwhile for fresh ones, and passed them on.
They covered true orphans for another lease, and could wait out a second peer's pause too. The rescue that followed named the dead peer.

**Fix.** For 2 s after a pause a peer takes no claims from messages, and holds no roll call (`base/claims.rs`). It watches for a lease before it rescues in any case.
The longest rescue of 100 simulated runs is now 13.4 s. [The miss of throughput](../short-waits.md#the-miss-in-random-kills) that once came with it was not seen again, and is not explained.

**Test.** `a_peer_that_wakes_brings_no_dead_peers_claims_back`, in `sim/src/tests/planners.rs`.

**Cost.** A woken peer whose work was rescued goes on with it for 2 s more.
