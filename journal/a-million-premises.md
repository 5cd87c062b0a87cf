# A million premises

**Problem.** The targets were a gap of 0.1% in 600 s for a million premises, with drops and with revenues, and a proof in 600 s for the unserved among 2.1 million.
Only drops had been tried, on one thread: [0.78% at 567 s](dividing-the-lp.md).

**Decision.** No new design. Trying the other two maps found three faults, which mattered far more than any speed-up. The profile of the rest is flat, and a dozen stretches were trimmed.

The maps are `region.py`'s, seed 7. Figures are single runs on four cores of a shared machine, whose speed drifted by a quarter. Nothing here was run on eight threads.

## Where it stands

| `solve`, verified, four threads | Before | After |
|---|---|---|
| 2,100,000, `unserved` | Proved in 65 s and 3 GB, on three threads | Not run again |
| 1,000,000, `drops` | 0.093% at 238 s, in 8 GB | 0.061% at 164 s, in 6.6 GB |
| 1,000,000, `subsidy` | Refused | With seed 8: 0.058% at 164 s, in 5.7 GB, while a build had half of the cores |
| 300,000, `subsidy` | Proved in 48 s, with no bound at 35 | Proved in 47 s, with a bound by 22 |
| `utrechtreg-drops`: the LP's start, and the proof | 15.9 s, 33 | 11.9 s, 40 |
| `utrecht-drops`: the same | 5.6 s, 14.4 | 4.4 s, 10.6 |

The later runs also have another endgame, and a busier machine. That endgame took 19 s of `utrechtreg-drops`' 40.

On one thread Utrecht showed a gap of 1% at 18.2 s, with the machine a quarter slower than when it took 17.8. The target of 15 s is not shown to be met.
On four peers of one thread, `leipzig-drops` took 25 and 29 s, and 37 when its planner was killed. The planner is busy throughout, and only 5 s of that are tasks. **So 30 peers will take over 20 s, and not 15.**

## The three faults

- [The tolls overflowed](bugs/a-million-revenues-were-refused.md).
- [Existing cable made probing quadratic](bugs/existing-cable-made-probing-quadratic.md), and then give up.
- [With more pieces than threads, some starved](bugs/a-piece-waited-and-no-bound-showed.md), and no bound showed.

A call tree hid most of this. What showed it was a line for each fifth of a second, from `perf record -g` with frame pointers: how many threads were busy, and in what.

## What was trimmed

| Change | Gain |
|---|---|
| **A map of over 60,000 edges that is full of sites goes straight to the LP.** The tests by distances took 4% of the million's edges, and 15% of Utrecht's | By itself: level on one thread (23.6 s to 22.8, and 31.6 to 31.0, until the first cases). On four, Leipzig's LP began at 4.4 s for 7.2. The million had spent 30 s on them |
| **Shards of up to four times the size**, with three for each thread. They repeat fewer arcs: 666,000 lines for 818,000, and 254,000 reads of other shards for 646,000, on `utrecht-reach50` | By itself: a step in 9.2 ms for 13.9 there, and 4.8 for 6.8 on `leipzig-drops`. Ten times the size gave 9.2 and 5.6 |
| A shard is built from a copy of its rows, in numbers of its own (`lp/region.rs`). Each had made four arrays of all the map's arcs | Building had been 30 of the million's 730 processor seconds. Not timed by itself |
| The map is halved as 4,096 patches, and not through the hub (`lp/places.rs`) | It had taken 0.1 s of one thread for each 400,000 edges |
| A draft no longer waits for the first tree's local search, which also passes over ways through a site | 2.5 s of three idle threads, on `utrechtreg-revenue` |
| The check of a shown bound works out no distances. Nor does that of the empty dual with which a map of sites begins | They had been 17 of the 38 s of the million's checks |
| A draft takes its race's graph, and keeps all origins in one array | With the trims of the model and of the last check, a few tenths of a second each |
| The search of the support offers its tree as it goes | It had kept a gain of 0.08% to itself for 38 s |
| A peer with 8 GiB or more asks for huge pages | Not timed by itself. The million's ascent had taken about 10 s in a peer and 5 in `solve`. On Utrecht they gain nothing |
| With drops, flows stay at home on seven threads or more | Reasoned: the longest stretch had 13 to 27% of the work |
| A fleet's planner saves its root twice as often, and a graph that has shrunk no longer waits as if it still had one | Reasoned: drafts had been 20 s apart. A death still cost the million 50 s before this |

## What lost

| Tried | Result |
|---|---|
| mimalloc, with huge pages | 7% on one thread, and 3% on four |
| A matrix of 16-bit indices, and AVX2's gather, by themselves | 0.49 ns an entry as it is, 0.50, and 0.37. The product is near its limit, and is half of a step |
| Prefetching the steps' arrays (5651f4aa) | 7 to 10% of the steps, where two cores differed by up to 18% |
| Probing in stages: first with probes of 4 to 64 vertices, and no bridges, weights or clauses | 8.5 to 10.0 s for 9.0 on Utrecht, and 6.7 to 8.1 for 7.4 on Leipzig |
| 150 steps a round, and a creep that falls by four | Level on one thread, and a tenth slower on four |
| [Patches](patches.md) in place of the support, with drops | A gap of 50 million for 17 at the same time |
| A budget for the LP's ascent, at a break-even price | It saved a second, and the gap was then twice as wide |

## What to try next

1. **Flows** are a quarter of the million's work, and a tenth of Utrecht's: the sinks along the trunk search far.
2. **The sites' ascent** is serial: 6 s for a million. At a break-even price with no exchange it runs three times, at 4 s each on Leipzig, since each site that takes over grows the whole component again. It could inherit that.
3. **Between the last window and the first round** lie 17 s on one thread, with that ascent. Parsing and making the model take 8 more.
4. **Five million sites** need tolls that do not grow with the map. One that only beats the longest way round would do for the optimum, but a poor tree could then pass through a site, and probing's way back rests on that never paying.

The fourth has [since been built](large-costs.md#tolls), and so has [the second](break-even.md).
