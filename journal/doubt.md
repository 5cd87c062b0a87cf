# A city's LP works only where there is doubt

**Problem.** After probing, a city of 100,000 premises is still one block of 150,000 to 400,000 edges. It took 0.3 from 35 to 190 s on one thread,
nearly all in one cut LP.

**Decision.** Three changes, none of which needs a new rule in the checker.

1. The search of the LP's support contracts what the values and the best tree agree on (`branch/cuts/rounding/dispute.rs`).
2. A late round's run of steps is followed by six on only the rows in doubt, with all other duals frozen (`lp/focus.rs`).
3. Once such a root has ruled out most edges outside the best tree, it gives way to the reductions (`LP_DECIDED_IDLE_SHARES`).

The maps are what a sketch of probing left of the `regions` suite. All figures are single runs, verified. The machine was shared, and the same work took one to
three times as long from one run to the next, so trust rounds and counted work (G is 10^9 units) before seconds.

## Where the seconds went

On `utrecht-drops`, which took 64 s:

| Round | Seconds | Bound below the best tree | Edges left | Fractional edges |
|---|---|---|---|---|
| 1 | 7 | 2.4 × 10^8 | 125,500 | 44,700 |
| 4 | 11 | 9.9 × 10^6 | 125,500 | 18,000 |
| 7 | 15 | 3.1 × 10^5 | 122,400 | 2,950 |
| 12 | | 2.2 × 10^4 | 102,200 | 1,180 |
| 17 | | 2,800 | 78,000 | 430 |

The seconds are of 0.3, and the other columns of a run with the first change. The profile is flat: steps 26%, building their shards 7%, flows 5%, the witness and the checker 8%,
heuristics about 20%. So nothing was to be had from one loop. But three things stood out.

- **The tree lagged, not the bound.** In round 7 it was a million too dear, and the bound 200,000 short. Against that gap the LP seemed settled, so the root was split. Two thirds
  of the time then went to some 75 more rounds in nodes, and in roots that were taken up again after each better tree.
- **From round 7 on, 2% of the edges are fractional, and then 0.5%.** Yet a round could afford only 60 to 190 steps, since each took all 210,000 rows.
- **The last 30 rounds chased five units in 2.4 billion.** Two ways differed by that much, and the steps crossed from one to the other at half a unit a round.

## The dispute

The support had been solved as a graph of the whole map's size, in 2 to 6 s, so it was earned only every ten rounds or so. With the agreed edges contracted, and the served sites
dropped, it has 9,000 edges in round 5 and 2,800 in round 7, and presolve takes it in 0.1 to 0.2 s. The tree is within 25 units of the optimum in round 8, and the root is never split.
**By itself this took `utrecht-drops` from about 80 rounds to 27.**

Paced by the terminals in dispute alone, it ran far too often on grids with few terminals: `rt04` went from 10 to 15 s. So up to 1,000 more are counted.

## Focused runs

A row is in doubt if it is violated, or slack in spite of a dual, or has a fractional arc. Those and two rings of their neighbours move, and the other rows only take their duals
off the costs. So the result is an ordinary dual. Values at the rim may go wrong, which puts their rows in doubt for the next run. Cuts and zero-half cuts are sought between runs,
on the whole map, whenever the steps have done as much work as that takes.

| `utrecht-drops`: the bound's gap after round | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|
| Whole rounds | 1.1 × 10^6 | 310,000 | 180,000 | 63,000 | 48,000 |
| **With focused runs** | 1.1 × 10^6 | 2,800 | 420 | 39 | 8 |

The first such round has 40% of the rows awake, falling to 7%, and costs about four whole rounds. Later ones have 1 to 5%. By itself, on top of the dispute, this took 34 s to 25.

We had feared that frozen duals would stall, as windows alone do, and that the creep would have to shrink before the bound could close. Neither happened. One run on all rows in each round
is enough for the settled places, and the bound came within 10^-6 while the creep was still 6 × 10^-4.

| Tried | What happened |
|---|---|
| Three rings or five, not two | Up to twice the rows awake, and the same gaps |
| 1,500 steps in a run, or 600, not 300 | The same gaps for more work |
| Four runs in a round | `leipzig-drops` needed 15 rounds for what took 11 |
| Beginning at twice the creep | The same round was the first with few enough rows |
| 150 steps in each whole run, not 60 | Half the gap in each early round, but no round fewer |
| A creep that shrinks by four, and no focus | A gap of 4 after 22 rounds, not 27 |
| A lower floor for the duals' share of the steps | No quicker across the near tie |
| Focus from 5,000 rows on | `drops-moderate` went from 9 to 13 s, and `poa1000-reach300` from 12 to 16, with the pace of the dispute mixed in. It now begins at 50,000 |

## Giving way to the reductions

Focused or not, a round passes over the whole map. `utrechtreg-drops` had a gap of 360 after round 9, and took 18 more rounds, a quarter of its time, to close it. But by then the live edges
are little more than the tree, and the cheap tests take that apart.

| Map | Gap | Share of idle edges left | Edges before | After the reductions | |
|---|---|---|---|---|---|
| `utrecht-drops` | 200 | under 0.15 | 113,000 | 3,300 | Proved 1 s later |
| `utrecht-revenue` | 1,700 | about 0.2 | 168,000 | 4,000 | Proved 3 s later |
| `leipzig-revenue` | 5,000 | about 0.26 | 214,000 | 16,000 | Level with going on |
| `leipzig-drops` | 20,000 | about 0.56 | 199,000 | 67,000 | |
| `leipzig-drops` | 52,000 | about 0.73 | 199,000 | 121,000 | Lost: the new root took 30 s to get back |

The new root starts cold, so the threshold is 0.35, or 0.7 after a round that has closed less than 60% of its gap. That is the sign of a hard place. Parts of what is left fall apart at
cut vertices, and then their doubts do add.

## Where it stands

These are the suite's own files, with probing and the other changes of 0.4 up to 0794fb47, in seconds on a busy machine. 0.3 proved none of them in 240 s.

| | `utrecht-drops` | `utrecht-revenue` | `leipzig-drops` | `leipzig-revenue` | `utrechtreg-drops` | `utrechtreg-revenue` |
|---|---|---|---|---|---|---|
| One thread | 31 | 37 | 63 | 42 | 111 | 122 |
| Four threads | 18 | | 30 | | | |

Of the four threads' time, 9 to 10 s come before the LP's first round. Nothing was run on more threads. `utrecht-reach50` had a gap of 0.013% at 170 s, and one of its rounds,
with its heuristics, took 26 G of 69. That was not traced.

Fourteen files of the older suites were run before and after. Nine were level, and `alut2625` and `I077` lost a quarter of a second each. `w13c29` went from 6 s to 1.
`towers-600` went from 9 s to over 20, and `poa1000-reach300` from 10 to 15. With three other seeds those took 10 to 18 s against 13 to over 20, and 11 to 19 against 12 to 18.
`drops-moderate` went from 7.7 to 9.7 s, with probing mixed in.

The fuzzers' maps are too small to be focused, and the crate's unit tests lower that threshold. A build that always focused was run on some 40 of the fuzzer's maps and on Andorra's, for 3 s each.
Wherever it and the build before both ended, they agreed, and the checker rejected nothing.

## What is left

- **A hard place.** `leipzig-drops` has one of about 55 terminals and 190 edges, where zero-half cuts leave a gap of 20,000 for a dozen rounds. It is solved in milliseconds as a dispute, but
  its *bound* comes only from the whole map. With many such places the gap would stay too wide to rule anything out. The next design to try is a rule for cases: each place brings a small
  dual for either side of a vertex, each arc is charged the larger of the two, and the bound gains the smaller. Focused runs after a decision already find those duals. It was not built.
- **It is not divided among machines.** Focused runs share a machine's threads by region, as whole ones do. On four threads `utrechtreg-drops` kept only two busy: a quarter of its time was presolve
  before the LP, and the passes around each run are serial. Windows of the dual as tasks [were built later, and lost](dividing-the-lp.md).
- **Fine meshes gain nothing from focus.** On `drops-demanding` a quarter of the rows and more stay in doubt for 12 rounds, since the duals of the idle mesh converge slowly everywhere. On `optional-demanding`
  a discount of 0.03, a tenth of the thin values, and a creep that shrinks at four times the shortfall all gave the same gap for the same work, within the noise.
