# A town with drops, a street at a time

**Problem.** A country's time went to its dense areas. One of 13,000 to 23,000 premises took 8 to 17 processor seconds to reach a checked gap of 0.1%, and hardly any closed ([the census](large-areas.md)).
The profile was flat: no function had 7%, and the LP's own iterations had 5 to 7%. So faster arithmetic could gain nothing.

Figures are single runs on one thread of a machine whose other 31 were busy, verified. The same work varied by a third. The areas are cells of the nearest exchange, in an invented million and in two real regions.
Costs are in hundredths of a unit.

| Share of the time to 0.1% | 15,131 premises | 13,020 | 10,587 of Leipzig |
|---|---|---|---|
| Probing, with its check | 19% | 14% | 39% |
| Tests by distances | Under 1% | 6% | 18% |
| Zero-half cuts | 14% | 28% | Under 1% |
| Flows | 12% | 10% | 4% |
| Rounding and local search | 16% | 9% | 5% |
| Searches of the support, and patches | 11% | 11% | Under 1% |
| The LP's iterations | 7% | 6% | 4% |

**Our wrong guess** was that such an area is a fine grid of junctions. Counting showed otherwise. The kernel of the 13,020 has 24,200 corners and only 25,300 edges between them: 93% of its corners are points at which a drop leaves a street.
It has about 1,400 forks. Its difficulty is that each site ties three streets together. Yet every method walked those streets point by point, since [chains](chains.md) were made only of points that serve their sites for nothing.

## What was built

1. **Chains take in priced points** (`lp/chains.rs`). The steps keep a street's values falling by projection, so its feeds are no rows. The exact bound, the witness and the checker needed no change.
2. **Flows run on the forks.** A street is split at a site's *taps* for as long as that site is served, and then joined again (`lp/carry.rs`).
3. **The ascent's cuts slide to the ends of their streets,** where those of a whole street become one (`lp/ascent.rs`).
4. **Arcs of one street with equal values are one variable** in a zero-half cut (`lp/pools.rs`).
5. **A local search moves whole streets** (`heuristic/gaps/`). A tree has all of a street but one gap, and the best gap takes one pass. It also improves the first tree.
6. **Such a town gets its LP first,** from 500 edges on. Tests by distances, a tree decomposition and the weighting search each took several rounds' time, for a few percent of the edges.
7. **Probing no longer tries clauses or bridges.** 0f3d04a4 has both, and the checker keeps their rules.

## What each gained

Geometric means of processor seconds. Each block has its own eight or ten areas, and each row builds on the last.

| To a checked gap of | 1% | 0.1% | 0.01% |
|---|---|---|---|
| As it was | 2.03 | 2.77 | 3.42 |
| 1 and 2 | 2.02 | 2.87 | 3.45 |
| 5, in place of the moves on key paths | 1.76 | 2.54 | 3.44 |
| 6 | 1.43 | 2.21 | 2.81 |
| | | | |
| All that | 1.20 | 1.46 | 1.80 |
| No bridges, by itself | 1.00 | 1.29 | 1.59 |
| No probes of clauses, by itself | 0.83 | 1.13 | 1.56 |
| | | | |
| All that, on harder areas | 1.34 | 3.12 | 5.08 |
| 3 | 1.19 | 2.57 | 4.83 |
| 4 | 1.15 | 2.41 | 4.19 |

An area that missed a gap counts as 1.3 times its limit, which hides what the first two do for the worst. With them alone the 13,020 had 0.14% after 12 s, where it had 0.29% after 11 and 0.17% after 15.
With 7 kernels are a fifth larger. Yet nine areas were proved in 0.9 of the time, and two maps that stayed open came closer.

| One rounding of the 13,020 in round 6. The optimum is at most 2.4 million above the LP | Above the LP | Milliseconds |
|---|---|---|
| Shortest paths that follow the values, pruned | 14.5 million | |
| Key paths and insertions | 11.9 | About 200 |
| Gaps, and loops cut at a street | 8.5 | 15 |
| The streets that share a site follow each move | 7.2 | 28 |
| **Junctions may come and go within a loop** | 5.3 | 24 |

A first tree ends 0.5 to 1.5% above the optimum, and not 1.6 to 3.1%. Either takes 5 microseconds a premise.

Whole solves side by side, of 0f3d04a4 and 6db540a8:

| Processor seconds to 0.1% | Before | After |
|---|---|---|
| `area-18000` and `area-31000` | 7.6 and 12.6 | 4.1 and 5.0 |
| Dense areas of 13,020, 15,131 and 22,707 premises | Over 20, 8.9 and 19.8 | 4.4, 3.9 and 7.6 |
| An invented town of 5,693 | 0.88 | 0.47 |
| 10,587 of Leipzig, and 20,782 of Utrecht | 2.0 and 2.0 | 1.4 and 1.6 |

Thirteen other maps, with a reach or of `country` and `fibre`, were proved in 0.93 of the time. The worst were `G105`, at 1.11, and `drops-moderate`, at 1.05. Nothing was timed on many threads.

## What lost

None of these was committed.

| Tried | What happened |
|---|---|
| Annealing on the streets, with each gap drawn from its Gibbs distribution | 7.0 to 8.3 million, whether with 10 sweeps or 1,000. A street's barrier is several edges, and the differences that matter are a fifth of one. Any heat that crossed it left Leipzig worse than its start |
| The last search, with moves that lose accepted at random | 4.7 million in six times as long. Leipzig was again worse |
| A dive of the whole LP, on its forks | 4.4 million in 1.3 s. Only 400 forks had to be chosen. In whole solves it was a third slower than patches |
| No ascent, or one cut short | 7% slower to 0.1%, and 10% |
| Numbering each street's points in a row | Level |
| Patches at once where the dispute is large, or in windows of 60 streets | Level, and a tenth slower |
| An idle arc's weight of 0.15, and a first dual share of 0.5 | A tenth less work to 0.1%, and a tenth more to 0.01% |
| Twelve other constants of steps, creep, nested cuts and zero-half cuts | Within the noise |

## The limit

An iteration reads two indices and two values for each nonzero, at about a cycle each, so the products are near what the loads allow. They are 4 to 9% of the time.
To 0.1% an area needs 7 to 12 rounds. Each takes about 2 microseconds an edge, of which a fifth is iterations.

| Share of the time now | 31,000 premises, to 0.1% | Leipzig, to 0.01% |
|---|---|---|
| Iterations | 7% | 16% |
| Building and reading the shards | 7% | 9% |
| Flows | 9% | 12% |
| Zero-half cuts | 4% | 3% |
| Rounding | 13% | 13% |
| Searches of the support, and patches | 20% | 1% |
| The ascent | 5% | 6% |
| Witnesses and checks of bounds | 5% | 8% |
| Reading, probing and its check | 11% | 12% |

No part is left that would give a factor by itself. These might together:

- **Shards that outlive a round.** Nine rows in ten stay.
- **Rounds only where there is doubt.** Most of a real town has settled by round 4, and focused runs begin at round 7.
- **A warm search of the support.** It starts cold, and repeats ten rounds of its parent's.
- **Merging each round's tree into the best,** place by place. Now it is all or nothing.
- **A place's leaves.** `area-18000` is within 0.01% after 6 s, and proved after 25. The rest is one place of 25,000 rows, which is split six times, at 2 to 3 s each.

## Insides beside an exchange

`region.py`'s `cabinets` has 8.4 million edges, and its time goes to [reading and trimming them](wide-reaches.md). We had blamed exchanges with long edges, and theirs are under 7 m.
The import lists the whole inside of each site within *twice* the reach of an exchange, which is 2,051 sites of 5,523. Only 782 are within the reach.

We tried listing only the first vertices of cable from each exchange, since any other way inside crosses the rim. With that, `a_plan_that_is_given_back_costs_only_its_rent` failed on one town, at 99.06 for 0.
The change was dropped untimed. [The cause was found later](wide-reaches.md#the-import-now-lists-only-the-ways-in).
