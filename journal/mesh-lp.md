# A fine mesh's LP has a form of its own

**Problem.** `drops-demanding` and `optional-demanding` [decided the quarter](runs/eight-core-machines.md), at 18 to 24 s on eight threads. The [sweeps](sweeps.md) were only 16% of one thread's time.
Most of the rest went to building, sorting and freeing rows in the general LP's form, and much of that was serial. So were the ascent, and saving a root of 16 MB.

**Decision.** Keep the method, and give it a compact copy of the live graph, numbered by place and cut into tiles (`lp/mesh/`). Rows leave it once a round, for the exact bound and the checker.

The machine was shared, and the same work took up to 1.4 times as long from one run to the next. All figures are single runs. Maps are `country.py`'s, and seeds are its seeds.

## What each part gains

| | Before | After |
|---|---|---|
| **A rough ascent on all threads.** It may overpay arcs, so it needs no lock | 0.9 s with the LP's set-up, serial | 0.3 s on four threads |
| **Feeds and balances built in, cuts kept as borders, and tiles swept with no barrier.** Not measured apart. Mending needs no sets now | The first round on four threads: 3.4 s with a save | 2.1 s |
| Explicit vectors, and one step of Newton's method. The compiler had shuffled lanes in the inner loop | 14 ms a sweep | 10 ms |
| Two sweeps for each visit to a tile | | 6% less |
| No saved root, which [did harm](bugs/restored-mesh-never-got-back.md) | 0.6 s, serial | |
| No ascent or listing before a large mesh's LP | `optional`'s LP began at 3.7 s | 2.5 s |
| **Mending by growths of all sizes.** Half are twice as large, and so on | `optional` 4211 after four rounds: a gap of 2,200 | 1,300 |
| Each round waits for its tree, the stiffness falls more slowly, and the [endgame](endgame.md) comes later. Not measured apart | Three seeds of four unproved at 22 s on four threads | 13 to 17 s |

With three threads or more the mesh also runs ahead while its last round is judged. On four that gained nothing that we could see. It is meant for eight, where it was not measured alone.

A sweep touches 4.5 million entries. At three cycles each, for scalar loads and stores, its floor is about 5 ms. Gathers would need unsafe code.

## Where it stands

Real seconds, verified. Seeds 41 and 42 played no part in the tuning. *Before* is 58f3f422, so the gain includes the endgame's.

| | `drops` 41 | `drops` 42 | `optional` 41 | `optional` 42 |
|---|---|---|---|---|
| One thread, before | Over 75 | Over 75 | 41 | 39 |
| **One thread** | 40 | 47 | 23 | 20 |
| Four threads | 19 | 17 | 11 | 9 |

**`drops` misses the target of 30 s.** On four threads, eight other seeds of it took 11 to 16 s on builds close to this one. Seed 90317 took 16 to 21 s, and was unproved at a limit of 20 in some runs.
`optional` took 7 to 16 s. On 42 machines of eight cores with deaths, an earlier build took 9, 15 and 22 s for `drops`, and 15 for `optional`.

## What lost

Nothing moved the rate, which is a third to a half of the gap left after each round.

| Tried | What happened |
|---|---|
| **Districts by clustering** (deab3c86). Each cluster joins the neighbour that feeds it most | It finds hundreds of cuts before each run, some round districts that get only a tenth of a unit. But the gap after three rounds was 1,120 against 1,070, for a fifth more time. The LP gets round them for next to nothing. A cut must cross arcs that have slack, and violation says little of that |
| No flows at all | A gap of 5,000 that stays |
| Pulling the centres 70% of the way to the best tree | The same gaps |
| Dropping cuts with tiny prices. 130,000 of 136,000 have one | 7% quicker, and 1.7 times the gap |
| Growths of 60 vertices, or none past a width of 1.6 | Five and eight times the gap. Growths of 300 gained nothing |
| Ruling out only 12% of the arcs at a time, to spare witnesses | Rounds that ruled out nothing gained little. Dead arcs also close the LP's cheap ways round its cuts |
| No extensions before the LP | It starts 2.6 s sooner on one thread, and ends 8 s later |
| The endgame from a gap of 500 | Its places had 10,000 to 200,000 rows, and each has one thread. Seed 22 took 21 s against 16 |
| A stiffness that hardly falls | `optional` 4211 stalls at 450. One that swings within a round was level |
| A stride of 1.4 at junctions | More noise, and with no balances it diverged |
| 39 constants varied at once, in 112 runs | None was worth more than a tenth. Half the runs had a wrong optimum, which hid that small mending growths hurt prizes |

## Next

- **Two seconds before the LP are mostly serial:** the network, sites that surely pay, the checker beside the extensions, and a draft.
- **The last hard place of `drops` has one thread,** for 1 to 8 s. The sides of its splits could run side by side.
- The first flows take 1.5 to 2 s of processor time, nearly all for some thirty sinks.
- A round may make two witnesses and check both, one to rule out arcs and one to show the bound.
- A root that is cut off from its map, as in `optional` 4211, has one nest of 1,500 cuts of 3,000 arcs. One cut with a price for each local detour would stand for all of them.
