# A run of steps ends in supple ones

**Problem.** A city with a reach took 20 to 35 s, and half of that was the [endgame](endgame.md). A trace of each leaf's rounds showed why. After a split the LP's value had settled within two rounds.
But the bound lagged behind it by 50,000 to 100,000, where the gap was 15,000, and each round took only 45% off that lag.

The lag is noise in the duals: reduced costs a little below 0, on each of 37,000 variables. It goes with the length of the duals' steps. Long steps are needed to move the duals, and short ones to calm them.

**Decision.** In the last fifth of a run the duals' steps are 32 times shorter, and the values' as much longer (`lp/shard.rs`). The shards stay as they are. The run returns **the values from before those steps, and the duals from after**.
So the values are nearly feasible and so are the duals, as in the feasibility polishing of Applegate and others 2025. A mesh's [supple run](sweeps.md) is the same idea.

## What it gains

Whole solves swing by a factor of two, so settings were first judged by the root's LP alone, with no heuristics. The table has the bound's distance from the LP's optimum, in hundredths of a percent plus one, after so much counted work.
Each is a geometric mean over Aachen at 100 and 200 m, Lauf at 200 m and an invented city at 200 m.

| Billions of units | 1.3 | 2.7 | 4 |
|---|---|---|---|
| No supple steps | 75 | 9.0 | 4.1 |
| 30% more steps, 8 times shorter | 60 | 7.3 | 2.9 |
| The same, but keeping their values too | 103 | 39 | 26 |
| 32 times shorter | 46 | 6.8 | 3.0 |
| 60% more, 16 times shorter | 52 | 8.0 | 3.5 |
| 15% more, 64 times shorter | 46 | 7.0 | 2.8 |

Towns with drops were level by that measure. Sixteen plain graphs were level in whole solves, and two of `streets` slower, so those have none.

| Twelve cities at 100 and 200 m, one thread, one run each | Geometric mean, s | Open at 35 s |
|---|---|---|
| As it was | 17.6 | 2 |
| Supple steps, with the first two changes below | 13.8 | 2 |
| And the other four | 12.8 | 1 |

| Change | By itself |
|---|---|
| A flow searches its wide links first. It had been [put aside](rounds-of-a-reach.md) | 8% less time to the same bound |
| Among sites an idle arc weighs 0.05, not 0.015 | 16.9 for 23.1 after 2 billion units, and 6.4 for 8.9 after 3 |
| The first window of a patch is narrower, with three times the tolerance | 12% of a solve |
| Later patches wait for a shortfall of 0.0005 | 7% |
| The endgame seldom searches the support beside the patches | 5% |
| A city's endgame begins at 0.3%, and splits at once | 0 and 5% |

The last four are from a regression over 98 solves with 15 settings drawn at random. Its standard error was 6%, so only the first is sure.

**A mistake.** At first regions skipped the support too. Their disputes are tiny by then, and it finds what patches miss: `leipzig-reach50` went from 31 s to 42, half of that for this reason. So only a large window now does, and its counted work is back at 14.3 billion, for 14.0 before.

## What lost

9338c218 has those that are marked.

| Tried | What happened |
|---|---|
| Supple steps as rounds of their own, in a leaf that lags | The lag went from 120,000 to 2,000 in one round. But the values had drifted, and the duals stood still, so the leaf settled too high |
| **Subtour rows:** no more enters a junction than can reach it. We had guessed that the LP feeds its groups from small loops, and the checker takes such layers | Only 10 to 60 of 800 junctions violated one, beside 500 cuts. The bound was no better. What the LP does is to split half a trunk into two half tips |
| Steps a tenth longer than Pock and Chambolle allow, since most variables are at a limit | It diverges at once |
| Restarts every 100 to 300 iterations (9338c218) | Level |
| Single precision in the pools of a chain (9338c218) | A seventh of their time, which is 2% of a solve |
| Leaving out the idle ends of chains that have a reduced cost, or the slack rows | Worse, and level. The duals run into whatever is left out |
| Creep only on streets with little reduced cost (9338c218) | Level |
| Flows on values that are stretched a little, as a mesh's are | Level at best |
| Twice the budget for splits in a pass, or a third of the zero-half cuts | A tenth slower each |

## The limit

An iteration on Aachen has 9,000 rows, 37,000 variables and 80,000 nonzeros, and takes about 200 microseconds. Its two products load two words for each entry, so at two loads a cycle they need 160,000 cycles, or 65 microseconds.
They take 120, since the lines of a chain's block differ in length: 67% was padding. The long lines' ends are now added up apart (`lp/matrix.rs`), which left 5% less time. The pools take 80 microseconds, for a [floor](chains-in-lanes.md) of 60.

Flows are 30% of the root. A round has 4,400, of about 1,500 links each, at 10 ns a link: mispredicted branches, and no cache misses. So arithmetic has a third left to give. The rest must come from fewer rounds.
