# Dividing a region's LP among machines

**Problem.** On 30 peers of one thread, `leipzig-drops` was unproved at 70 s, with 1.1 threads busy. Only [probing](probing.md) was shared as [tasks](tasks.md).
The target was 12 times one thread's speed, or 15 s.

**Decision.** Windows of the dual lost. What goes to the fleet is what a machine's own threads share without meeting: a round's flows, and the heuristics.
The steps stay with the planner. **The target is missed by far.** The largest gain came by the way, from [another root](chosen-root.md#a-plain-root-belongs-in-the-middle).

Figures are single runs on four cores of a crowded machine, whose speed varied by a factor of two. Trust rounds and counted work before seconds. Gaps are in cents, and Utrecht's optimum is 1.1 × 10^10.

## Where one thread's time goes

Of the first 65 s of `leipzig-drops`, by `perf`:

| Probing | Steps | Flows | Extensions | Building shards | Paths and local search | Showing bounds | All else |
|---|---|---|---|---|---|---|---|
| 10.6 | 10.5 | 9.2 | 3.8 | 3.8 | 3.6 | 3.5 | 20 |

So twelve times needs nearly everything moved, or far fewer passes over the whole map. Windows were to bring the second.

## Windows of the dual (f5dcb2e2)

The probed kernel was cut into about 50 disjoint windows, whose seeds lay on the last cut's rims. A window owned the arcs into its vertices, and had the outside as its root, so its cuts held in the whole graph.
It ran the ordinary LP for three to eight rounds. It got its inner rows whole, and of each row that left it a *share*: that row's own arcs, with the others' values frozen. So its tree kept the direction of the whole.
How fast a share's dual may move sets what holds at the rim. If it is frozen the duals stay feasible, and if it is free the values do.

**The mechanics were cheap.** On Utrecht a phase took 1.2 to 2.4 s of work and 0.05 to 0.1 s of critical path. The planner took 0.13 s to cut, encode and merge, and sent 7 to 9 MB, or 160 KB a task.

| `utrecht-drops` | Whole rounds | The bound's gap |
|---|---|---|
| No windows, 60 steps a round | 4, 7, 8 | 8.0 million, 1.9 million, 730,000 |
| The same with focused runs in the eighth, as the solver has them | 8 | 3,200 |
| No windows, 200 steps a round | 4, 7 | 2.8 million, 150,000 |
| Two phases before each whole round, with frozen duals | 3 | 5.2 million. 3,000 to 5,000 rows stay violated |
| With all shares at a tenth of a row's step | 3 | About 2 million, and each phase throws it back by hundreds of millions |
| **With a step in proportion to the window's part of the row's value**, and 200 steps a round | 2, 4, 5 | 1.1 million, 36,000, 15,000 |
| The like with 60 steps a round | 2, 4, 5 | 2.7 million, 1.2 million, 660,000 |
| The like with the whole map's cuts, but no whole steps | 5 | 106 million |
| Frozen duals, four phases, and the optimal tree put back after each | 0 | 6.9 million |

The best row has about half the whole rounds, but they must be long ones. On `leipzig-drops` it was 680,000 short after four, and 96,000 after six, which took the planner 27 s beside 37 s of windows.
The solver alone is at 100,000 after about as long. **So the planner gained nothing.**

**Why.** Three quarters of the nonzeros or more are in cuts that go round whole districts. Such a cut has its value at one link, and its dual takes from idle arcs in dozens of windows. Only whole steps settle that, and only whole flows find
the next such cut. We had taken the early rounds for local work. They are mostly that in cost, but their *number* is set by the long cuts.

| Also tried | |
|---|---|
| Windows of three times the size | The same gaps |
| Dropping the shares' changes, or halving them | A stall at 200,000 to 500,000 |
| Starting from the optimal tree, with no windows | One round fewer of eight. So windows of the tree would not shorten the LP by much, and were not built |
| **Frozen duals, only after the eighth round** | 730,000 to 73,000 in two phases, with no whole step and 0.3 s of the planner's. Then a stall near 30,000 |

The last is the one to come back to. The first focused round has 40% of the rows awake, and takes the planner 5 s on Utrecht and 10 on Leipzig.

## Flows as tasks

A task takes a stretch of the tour, with the earlier sinks as sources, just as a thread does (`lp/cut_lp/stretches.rs`). It reads three blocks: the graph, which a helper decodes once, the round's values, and the order of the sinks.
No row travels out. A round's flows go to the fleet only if the last round's took longer than the trip would. A block goes to another site only once its batch has lasted as long as the crossing takes.

**A wrong guess.** With 18 equal stretches the longest had 55 to 78% of the work. The first 3% of the tour is the trunk, and from a root at the map's edge each of its sinks searches nearly the whole map.
So the stretches now grow along the tour. With 30 growing ones the longest had 11 to 24% on Leipzig. That finding is also what moved the root.

The planner counts only the work that it could have done meanwhile. Its steps, checks and drafts are all paced by counted work, and would otherwise take back what was saved.

## Heuristics as tasks

A planner with three threads or fewer sends the rounding by paths, and the search of the support, to a helper, and goes on (`branch/cuts/rounding/errand.rs`). They read the same two blocks.
Their trees come a round late, so a focused LP still settles its small disputes itself. With the budget of a spare thread the support took 4.5 s and two rounds to answer, though 98% of its gain came in the first 0.5 s. So it gets the smaller one.

## Where it stands

`leipzig-drops`, verified. Six peers of one thread, in one site, shared four cores with the run on one thread. Nothing was run on 30.

| Seconds to | Probed | The LP's start | Its seventh round | Proved |
|---|---|---|---|---|
| One thread | 10.8 | 19.7 | 35.2 | 91 |
| Six peers | 6.2 | 15.7 | 29.3 | 63 |

**Most of that difference is not the tasks'.** They took seven rounds from 15.5 s to 13.6, with five helpers on two cores. The rest came in the tail, where two runs differ by luck.

| In that run | The tasks' time, with second copies and waits for a core | The planner waited | Critical path |
|---|---|---|---|
| Probing | 19.4 s | 3.9 s | |
| Flows | 18.7 s | 4.2 s | 0.38 of 1.84 × 10^9 units |
| Paths, and the support | 9.0 s | Only where the LP had outrun the support | |

A task of flows takes some 15 ms before its first sink, to copy the graph and build an empty flow. On three shaped sites of two, `leipzig-revenue` was proved in 53 s. Maps with a reach, and fine meshes, were not run on a fleet.

Later, with a faster solver and a core for each of three peers, the job took 30.6 s against one thread's 38.2. The tasks took 23 s, and the planner spent 7 s in them. So the total work was about 47 s,
and the critical path about 26: the planner's own 23.5, and each batch's longest task. **No number of one-thread peers gives more than 1.5 times.**

**The planner's death.** Killed after its sixth round, 4 s after a draft, it was rescued in 0.6 s, and its successor had ended the same round 6.5 s after the kill. But that run's drafts were up to 18 s apart.
A planner with one thread now saves twice as often, and they were 9 to 10 s apart. So the worst moment should cost about 12 s. It costs more just after the LP has given way to the reductions: 18 s passed there without a draft.
An LP that posts tasks has no [standby](standby.md).

**A million premises** (`region.py`, seed 7, `drops`), on one thread, in 5.2 GB. Probing took 5.2 million edges to 2.8 by 186 s, of which 157 were tasks. The LP began at 342 s, and a round took 35 to 60 s. **The gap was 0.78% at 567 s**, where the target is 0.1% at 600.
A saved root was 114 MB. No fleet was tried. It should save about 200 s, which is three or four more rounds.

## What to try next

1. **Places as tasks.** From the eighth round on, which is half the time, the work is local. A place that is an LP of its own can travel as f5dcb2e2's windows did: its `lp/windows/rows.rs` carries rows and their zero-half parts both ways.
   A place that is too large can be split into shifting windows with frozen duals, as above.
2. **The 9 s between probing and the LP** are serial, and 155 s for a million premises. The extensions' tests are local, and threads already run them side by side.
3. **The witness and check of a bound that is only shown**, about a tenth of the planner's time.
4. **[Reuse](reuse.md) takes over only probing's windows.** No task of the LP is ever the same twice. For 5 s it needs the original's saved root too.
