# A fleet that is founded while peers stall has too few keepers at first

Class 5. Fixed.

**Seen.** In `two-foundings-at-once` on starved cores, 30 new peers founded a fleet with 12 keepers, where 15 were due. Two keepers of each site were then killed, and 23 acknowledged jobs were refused for the 45 s that the script waits. That breaks P20 and P37. Nothing was lost.
[Under forced starvation](../runs/promise-checks.md#the-checks-at-4a47b430-and-b17eabd2), a founding was short in 10 of 30 fleets of 0.3, 14 of 27 at 58f3f422, and 19 of 27 at 4a47b430. The load varied, so that rise may be chance.

**Cause.** `protocol/src/answers/founders.rs` asked five candidates of each site, and founded after 2 s without those that had not answered. Two deaths among four keepers in each site leave half, which is no quorum.
The simulator gives the same symptom in this way. For the real run it is only the likely cause.

In the simulator, one or two candidates of each site stood still until the first job was taken. Deaths up to 0.5 s after they ran again left the job refused for all 45 s. With deaths after 1 to 15 s, or with no stall, it was read.
That is one seed. Peers that stay starved may be exposed for longer.

**Fix.** No seat is left empty while anybody could fill it. Once a candidate is 0.4 s late, or says that it cannot store, the site's spares are asked, and the best five that answer are the keepers.
So a large fleet with a dead candidate is founded sooner than before. A site with no spare waits until the roster doubts the absent peer, and for 5 s at most. The request waits that out. A first try waited 7 s, and so refused the first request where a candidate had just died.

That costs a small fleet's first job up to 5 s, if a peer has only just died. A peer that stalls for longer is still left out, and is taken in when it returns.
Making keepers of the absent would cost no wait. It was not built: the roster names a peer before its identity is stored, and a dead one would keep its weight for a whole grace from the founding.

**Test.** `a_fleet_that_was_founded_while_candidates_stalled_outlives_two_deaths_in_each_site` in `sim/src/tests/starved.rs`, with sites of 5, 6 and 10, and up to two stalls in each.
`spares_take_the_seats_…` and `a_site_with_no_spare_…` in `founding.rs` limit the waits.
