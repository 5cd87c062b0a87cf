# One blow that takes 8 of the 15 keepers stops a fleet of any size

Class 4. Open.

**Seen.** In three sites of seven, eight keepers die at once. Thirteen machines are well, and refuse until an operator runs `recover`.

**Cause.** Only five machines of a site vote. Nothing is lost or taken back: the fleet refuses.

**Fix.** None in this release. No fallback on the other machines is safe, since they cannot tell those deaths from a cut with the keepers behind it, still answering.
So the only fix is that every machine votes, and every answer waits for half of all disks: 451 syncs, most of them across the slow links, in a fleet of 900.
And a peer of 0.2 takes an epoch with over five keepers in a site for a damaged one, so even a larger sample takes two releases.

What limits the risk is that keepers are replaced within about three seconds, and that in a large site they are leaves, which a fault of the gateways and relays does not touch.

**Test.** `most_of_a_large_fleet_answers_after_a_blow_that_takes_most_of_its_keepers`, in `sim/src/tests/keepers.rs`, is expected to fail.

**Cost.** None.
