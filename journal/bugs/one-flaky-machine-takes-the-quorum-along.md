# One peer's bad route moved the keepers' weight, and a well majority then needed an operator

Class 2. Fixed.

This page also serves `one-bad-route-shrinks-the-keepers`, `a-new-leader-restarts-the-grace` and `lost-quorum-seeds`.

**Seen.** In sites of 3 and 3, a1 lost its links to a2 and a3 for 10 s, made itself its site's only keeper, and died. The five well machines refused everything.
A gateway that could not reach one site took that site's weight away. And a site whose disks had hung 26 s before still had its weight, because the leading gateway had changed meanwhile.

**Cause.** One gateway led, and chose the keepers by its own probes and its own clock. Each move staked the fleet on the peers that it happened to hear, and each new leader began to count again.

**Fix.** Every keeper probes all the others once a beat, and says in its answers whom it misses and for how long (`answers/word.rs`). A keeper is replaced or dropped by the longest absence that a quorum reports,
and only if the proposer has not just heard it. A peer that would add weight, or a keeper at a new address, is taken in only once a quorum hears it. A keeper that hears no quorum counts nobody's absence.
So the gateways need no memory and no leader, and each proposes what it finds. The sites begin their handovers 0.4 s apart, which only saves traffic.

**Test.** In `sim/src/tests/health.rs`: `one_bad_route_moves_no_weight`, `a_peer_that_only_the_first_gateways_can_reach_is_not_made_a_keeper` and `the_weight_has_moved_15_seconds_after_any_loss_and_whoever_is_lost`.

**Cost.** 210 pings a second among 15 keepers, where there were 45, and up to 75 connections between the sites. A newcomer becomes a keeper about half a second later.
Pings and their answers have new fields. While a peer of 0.2 is alive they are left out, and each gateway goes by its own probes, with the full grace.

**Tried.** Two earlier changes kept the leader: one let the others act once it had neglected a change for 5 s, and one took the roster's word for how long an absence had lasted. Both still moved weight by one view.
In this change, a newcomer at first joined its site while the keeper that it came to replace was not yet missed, and that dead one then kept half of the site's weight for a whole grace. A site no longer grows while a keeper of it is in doubt.
And a round at first kept only each peer's last answer. One that came unasked, at every beat, wiped out the word on a keeper that had moved, which was then never taken in.
