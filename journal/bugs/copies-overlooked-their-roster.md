# Restored keepers took answers back, though machines that they knew held them

Class 2. Fixed. Found by a second reading of the promises.

**Seen.** In the simulator, the five keepers of eight machines were backed up, and then stopped in turn. The other three took over, and a job was cancelled. Restored and cut off, the five showed it as running.

**Cause.** Copies [asked `--join` for later keepers](a-restored-sole-keeper-believed-itself.md), but not their roster, since that keeps the addresses which a fleet has moved from.

**Fix.** A peer that may seal asks its roster too (`answers/outsiders.rs`). An answer names every identity that its disk has had, so nobody waits for an address that it has left. A disk keeps 16 of those, and not 4.
Copies that know of no holder at all cannot be told from a whole fleet that was restored, and are still believed.

**Cost.** If over half of the keepers' disks are copies or damaged, a dead machine of the roster stops the answers, until it returns or an operator runs `recover`. A roster keeps the last eight dead of each site for good, though [those that were removed](a-removed-machine-stopped-a-copied-fleet.md) do not count.

**Test.** Both in `crates/sim/src/tests/outgrown.rs`.
