# A long root on several threads

**Problem.** Real streets and large grids spend 20 s to minutes in the cut LP or the program over subsets, on one piece, before
there is any search to share. Only the LP's cuts used more than one thread.

**Decision.** Share every part of a round, and never let the LP wait for a heuristic. One thread runs the same code and repeats itself.

| Part | How it is shared |
|---|---|
| Gradient steps | The rows are cut into regions (`lp/shard.rs`). Threads meet once in a step, and pass on only the arcs that regions share |
| Cuts | Each thread keeps its flow, and takes the next few sinks. The exact bound, its witness and the zero-half cuts run beside them |
| Rounding, the LP's support, weighting | In the background (`share/background.rs`). One that is still busy misses a round |
| Probing | Both sides of a vertex at once |
| Subsets | Sets of one size, in batches: first their labels, then their unions |
| The checker's subsets | Sets of one size, by code of its own (`proof/argument/parallel.rs`) |
| Regions | A case for each thread |
| The race | Methods are compared by the time that their work takes (`schedule/pace.rs`). Otherwise the serial ones, a tenth of the work, would take half the time |

The target was six times faster on 16 threads. **It is not shown: 8 threads gain 2.8 to 5.2 times, and 3.5 as a geometric mean.**
These are real seconds of one binary on an 8-core AMD EPYC, verified, with three seeds, one thread and eight in turn. Nothing else
ran, except that two files took their one-thread runs at the same time. All proved the same optima.

| File | One thread | 8 threads | Ratio of medians |
|---|---|---|---|
| `cg-reach200` | 44.1, 65.0, 41.4 | 20.1, 15.2, 15.6 | 2.8 |
| `poa1000-reach300` | 15.4, 14.5, 17.4 | 5.3, 6.2, 5.0 | 2.9 |
| `lin36` | 23.0, 54.5, 26.3 | 5.1, 5.3, 5.0 | 5.2 |
| `lin37` | 41.6, 38.1, 44.2 | 12.9, 10.7, 11.2 | 3.7 |
| `rt05` | 30.0, 26.4, 19.5 | 13.1, 7.2, 8.8 | 3.0 |
| `alut2625` | 30.4, 27.7, 25.5 | 8.3, 9.9, 8.7 | 3.2 |
| `fnl4461fst` | 12.6, 23.9, 30.1 | 7.5, 11.5, 7.3 | 3.2 |
| `blocks-420` | 32.9, 28.4, 16.0 | 7.2, 7.8, 6.8 | 3.9 |
| `towers-750` | 33.2, 39.9, 43.8 | 12.2, 9.1, 7.3 | 4.4 |

There is no such table for 16 threads. Earlier runs on 16, on another machine, were about as long as these on 8: `lin37` 10.5 to 11.8 s, `rt05` 6.6 to 12.4,
`poa1000-reach300` 5.8 to 7.9, `fnl4461fst` 6.6 to 14, and `cg-reach200` 11.4 to 15.8 with one run unproved at 18. So expect a miss.

**The checker** runs the program over subsets again, which on one thread took most of `lin36`'s time. Sharing it took 8 threads from 14.5, 15.6 and 14.4 s
to 4.6, 4.8 and 3.7 s, in turn. Its count of work then depends on the order of the sets, so a certificate's stated work is still measured and checked on one thread.
Alone on one busy core, checking `lin36` took 7.8 to 12.4 s before and 6.8 to 9.9 s after, in six runs each.

**Regions within a region's case** each started a pool as large as the first. They now get one thread. In ten pairs on 8 threads `towers-750` went from
a median of 10.3 s to 7.8, and was faster in seven. That is weak evidence: in three pairs on a busy machine `towers-900` was level, and `towers-600` went from 4.2 to 7.6 s.

## Where most sinks are sites

`drops-demanding` takes 28 s on 16 threads, and 128 s on one, in single runs of two close commits on a machine with all 32 cores busy. That is 4.6 times, and **8 times is not shown**.
The 28 s are 7 outside the LP, 8 for cuts, 7 for the steps and their shards, and 6 for the rest. A few sinks hold the cuts up: one can take a tenth of a round's flows.

Each thread keeps its flow, and takes the next few sinks of the walk. For each sink that it has skipped, the junction that serves it becomes a source.
Where groups overlap that hid too many cuts: on four threads `aachen-reach200` needed 24 rounds for what now takes 16. So there the junction must serve it nearly alone.

Two designs were meant to go beyond one machine. **Neither is handed to the fleet**, since on its critical path neither would gain.

| Design | On threads | Between machines |
|---|---|---|
| The LP by regions | Kept. Regions meet after every step, which takes about half a millisecond on 16 threads | A meeting would take as long as a step, so regions must step on their own for a while (942b3859). The steps then diverge. With two between meetings, `drops-moderate`'s bound still lagged by 18,000 after 20 rounds, and it was unproved in 25 s, against 11 s. With four, a map of 1,500 towns lagged by 493,000 after eight rounds, against 900 |
| Cuts by place | Kept | Tiles must each start with no flow. As 256 such stretches (cc5add4), `drops-moderate`'s cuts took 2,555 million units of work against 1,197, and 237 on the critical path of 16. But [cuts are now a third of a round](rounds-of-cuts.md), so even free tiles would gain 1.5 times at most, and each round's values would have to cross the slow links |

Probes turned into cuts, and local cuts, were not built. Each needs a new rule in the checker, and rows with coefficients other than small whole numbers.
Strong branching tries as many vertices at once as there are pairs of threads, and the workers of a search [start from the root's LP](saved-roots.md).

## What lost

| Tried | What happened |
|---|---|
| 32 fixed stretches of sinks | On `lin37` the longest had an eighth of a round's work, and the longest single sink a twentieth |
| A stretch for each thread, and stealing halves | A step back needs a new flow. On `fnl4461fst` a round's cuts took twice the work |
| Once the cuts are in, taking the next steps while the last ones' rows are sought | Rows come a round late. On 16 threads `fnl4461fst` took 11 to 17 s against 7 to 14, and three other files were level |
| Shards a third of the size | No gain on four files |
| Half the steps in a round, scaled by the shards' share of the threads | On 8 threads `cg-reach200` took 15 and over 30 s against 12 and 13, and `fnl4461fst` 4 and over 30 against 9 and 26 |
| All of the regions' cases on one thread | `towers-750` was faster in three pairs of six |
| Counting only the longest of the cases that run side by side as work | `towers-750` was faster in four pairs of eight |

## What holds it back

- A third of a round on `cg-reach200` is hardly shared: the order of the sinks, the exact bound, purging rows and building the shards.
- Each thread builds a flow of its own. On `fnl4461fst` 16 threads find the cuts with ten times one thread's work, and on `poa1000-reach300` with 2.5 times.
  On `fnl4461fst` nearly all of it goes to a few sinks, each up to a fifth of one thread's whole round, and every thread meets some. Shorter stretches cannot help that.
- The race runs one method at a time, and the flow bound has one thread. In two slow runs of `towers-750` its turns took 3 to 4 s.
  Running such turns beside the LP's is the next thing to try.
- The checker reads the LP's duals on one thread, between turns: about a twentieth of `lin37`. The first cuts are a tenth of `poa1000-reach300`.

## What one thread gained

One run of each file, old and new in turn, in processor seconds as geometric means shifted by 1 s, unverified, with a limit of 60 s:

| | `streets` | `frontier` | `tariffs` | `fibre` | `pace` | `branching` |
|---|---|---|---|---|---|---|
| Before | 7.04 | 5.10 | 1.23 | 0.72 | 0.070 | 0.93 |
| After | 5.78 | 4.14 | 1.14 | 0.63 | 0.072 | 0.94 |

One file became clearly slower: track2-161, from 0.6 to 2.3 s.

**The root of the program over subsets.** It was the best of four dual ascents, so it changed with the labels. But the bound says
nothing of the work. Counted work, of which 10^9 is about a second:

| Root | `lin32` | `lin36` |
|---|---|---|
| Every third terminal in turn | 1.8 to over 20 | |
| The least sum of distances to the others | 7.9 | over 43 |
| **The least distance to the farthest** | 2.1 | 8.6 |

Four labellings of each now take 1.5 to 1.7 s for `lin32`, 1.0 to 1.1 s for `lin34` and 7.7 to 20 s for `lin36`, unverified.
We had expected the cutoff to matter more. Giving `lin32` its optimum at the start saved a tenth.

**The LP.** Each row is one run of 14 to 18 root-bound files, as a geometric mean against the run before the change. Single files move by a
factor of two with any change, so a difference under a tenth means little.

| Change | Time or work | Kept |
|---|---|---|
| The search of the LP's support gets 0.3 of the LP's work, not as much again | 0.82 | Yes |
| Once the cuts are in, the steps get five times their share of a round, not twice | 0.88, and 0.84 in a second run | Yes |
| Arcs are ruled out only 3% at a time, so the checker gets fewer duals | 0.96 | Yes |
| While the bound lags behind the LP's value: smaller dual steps, less discount, no new cuts | 1.14 | No |
| A discount of 0.03 or 0.2, not 0.1 | 1.07, 1.57 | No |
| Searching the support before the root is split | 1.05 | No |
| A central root for the LP too | `lin37` 0.8, `fnl4461fst` 1.4 and worse | No |

Seven labellings of `cg-reach200` take 32 to 45 s, and four of `fnl4461fst` 16 to 26 s, unverified. With nearby settings, one labelling
of `cg-reach200` in five took twice that: its search was started again after better trees.
