# One blow that takes 8 of the 15 keepers stops a fleet of any size

Class 4. Cannot be fixed.

**Seen.** In three sites of seven, eight keepers die at once. Thirteen machines are well, and refuse until an operator runs `recover`. Nothing is lost or taken back.

**Cause.** Only five machines of a site vote.

**Fix.** None is possible in a release that runs beside 0.2, without answers going back.

1. Say that some machines may acknowledge an answer by themselves. The rest cannot tell their deaths from a cut with them behind it, still answering. So the rest must refuse, however many they are.
   A fleet that outlives the loss of any minority must therefore sync every answer on half of all its machines. No fallback on the others will do.
2. A peer of 0.2 acknowledges by a quorum of at most five keepers a site, and takes a larger epoch for a damaged one, in a message or on its disk. So beside one such peer, some eight machines can always answer by themselves, or it cannot answer at all.
3. A fleet could grow its epoch once no such peer is in sight. But one may return at any time, and all may go back at once. A disk with a larger epoch would then have no keepers that 0.2 can read, and the fleet would need an operator after a way back that works today.

The next release is free of the last two. It would still pay for the first: 451 syncs for each answer in a fleet of 900, most of them across the slow links, and a change of keepers for each restart.

What limits the risk is that keepers are replaced within about three seconds, and that in a large site they are leaves, which a fault of the gateways and relays does not touch.
If a tenth of a large fleet dies at random in one moment, it takes eight keepers 3 times in 100,000.

**Test.** `most_of_a_large_fleet_answers_after_a_blow_that_takes_most_of_its_keepers`, in `sim/src/tests/keepers.rs`, is expected to fail.

**Cost.** None.
