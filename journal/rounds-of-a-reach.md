# A reach's rounds are flows and steps, not rim points

**Problem.** `aachen-reach200` took 28 s on one thread and 21 on two. We blamed the passes over its rim points, and meant to run the LP on [only the groups that have rows](root-of-a-reach.md#what-to-try-next).

**A profile by call path said otherwise.** Of 30 s, the root's flows took 5.5, its steps 4.0, [patches](patches.md) 5.0, the endgame 7.5 and shown bounds 1.7.
Exact duals, building shards and rounding, which do pass over all points, took 2.7. So the smaller LP was not built. On Utrecht those are 7 s of the first 39, and it may still pay there.

**Decision.** Only the flows and the narrower first window are in the product, [since later](supple-steps.md). Parts of a round got cheaper, but [whole solves](#whole-solves) on threads did not. The code is on a side branch of the history: b1c857e6 for flows, c975f0b8 for shards, and 91c71562 for windows.

All figures are single runs on a shared machine, with no link-time optimisation unless said. The same work varied by a fifth. Nothing was timed on eight cores.

## What each change gained

| Change | By itself |
|---|---|
| **A flow searches its wide links first** (`lp/carry/fill.rs`). Creep opens every street, so the shortest ways carried next to nothing | Until the cuts are in, Aachen and Lauf at 100 and 200 m took a mean of 2.8 s, against 3.4. Whole solves of eight other maps, with drops and revenues too, took 5.4 against 5.9. Three of those were up to a tenth slower |
| **Among long chains, shards share rows and not arcs** (`lp/lots.rs`). Aachen has 9,000 wide rows and 35,000 variables, and the first of three shards held 70% of those | An iteration on three shards counts 200,000 units, against 310,000. One shard counts about 180,000. On four threads 1,000 iterations and the flows take 0.26 s, against 0.34 to 0.41 |
| **A window loses its implied sites** (`rounding/implied.rs`): those that every way to some other terminal serves | 20 to 50% of a large window's sites go. We had hoped for most. A late pass on Aachen is about a seventh less work, and the test takes 40 to 110 ms, so the net gain is small |
| **The first window is narrower**, with three times the tolerance | Patches took 1.2 billion units against 2.0 at 200 m, 0.6 against 0.8 at 100 m, and were level on Lauf at 200 m. Whole solves were within the noise |
| Spare threads try wider windows. One pass had missed a gain of 133,000 that the next one found | Not measured by itself |
| A cut's links are listed once, not up to five times | Not measured by itself |

## What lost

None was committed. Each was a constant or a few lines. Seconds are the four cities' mean until the cuts are in, against 3.3.

| Tried | What happened |
|---|---|
| Wide links from a tenth of the missing flow, searched to the end | A third fewer junctions reached, and hardly faster. Stopping once a link's worth is in reach mattered |
| No relabels, or three times as many | 3.5 s each |
| Dropping idle rows after one round, or six | 4.7 and 3.4 s |
| Half the steps, or 2.5 times | 3.2 and 4.4 s |
| Fewer or more nested cuts, fewer tests of spare groups, more sources, other first duals or weights of idle arcs | 3.2 to 3.8 s |
| A fifth of the discount | 4.2 s |
| A creep that falls faster | It only declares the cuts in sooner, at a lower value |
| Late rounds with twice the steps, not five times | Whole solves took 20 s against 15 |
| The first patch only at a shortfall of 0.005 | Level |
| Pausing an endgame's patches after a miss | Up to two fifths less work in patches, and no solve was shorter. Leipzig needs three more small gains after its first miss |

## What is left

- Aachen at 200 m still takes some twenty rounds, and only a tenth of its 4,400 flows in each find a cut.
- A window starts cold, and is solved again although it has hardly changed.
- Utrecht takes 5 s before its first round, 1.3 of them in probing that gains nothing. Its memory is as it was.

## Whole solves

"Before" is a build as users get it, with link-time optimisation, and "after" has none. Aachen at 200 m was slower in all three runs on four threads. We did not find whether the build or one of the changes caused that. Try the flows alone first, in like builds.

| Seconds | Before | After |
|---|---|---|
| `aachen-reach200`, one thread | 28.1 | 24.6 |
| `aachen-reach100`, one thread | 17.5 | 17.9 |
| `aachen-reach200`, four threads | 12.9, 11.8, 12.2 | 15.5, 15.3, 18.9 |
| `aachen-reach100`, four threads | 7.4, 10.3, 10.9 | 16.3, 8.3, 10.1 |
| `leipzig-reach50`, two threads | 28.2 | 33.1 |
