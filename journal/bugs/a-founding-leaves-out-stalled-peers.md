# A fleet that is founded while peers stall has too few keepers at first

Class 5. Open.

**Seen.** In `two-foundings-at-once` on starved cores, 30 new peers founded a fleet with 12 keepers, where 15 were due. Two keepers of each site were then killed, and 23 acknowledged jobs were refused for the 45 s that the script waits. That breaks P20 and P37. Nothing was lost.
[Under forced starvation](../runs/promise-checks.md#the-checks-at-4a47b430-and-b17eabd2), a founding was short in 10 of 30 fleets of 0.3, 14 of 27 at 58f3f422, and 19 of 27 at 4a47b430. The load varied, so that rise may be chance.

**Cause.** `protocol/src/answers/founders.rs` founds after 2 s without the candidates that have not answered. Two deaths among four keepers in each site leave half, which is no quorum.
The simulator gives the same symptom in this way. For the real run it is only the likely cause.

In the simulator, one or two candidates of each site stood still until the first job was taken. Deaths up to 0.5 s after they ran again left the job refused for all 45 s. With deaths after 1 to 15 s, or with no stall, it was read.
That is one seed. Peers that stay starved may be exposed for longer.

**Fix.** None yet, and none was tried. A longer wait for absentees should make it rarer, but would delay the first job of a fleet with a dead candidate.

**Test.** `a_fleet_that_was_founded_while_candidates_stalled_outlives_two_deaths_in_each_site` in `sim/src/tests/starved.rs`. It must pass with no stall, and is expected to fail with one in each site.
