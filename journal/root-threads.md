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
| The race | Methods are compared by the time that their work takes (`race/pace.rs`). Otherwise the serial ones, a tenth of the work, would take half the time |

The target was six times faster on 16 threads. **It is missed: the gain is about two to three.** These are real seconds on AMD EPYC
machines. The columns come from different runs, so their ratio is only a guide.

| File | One thread, unverified | 16 threads, verified, 3 to 9 runs |
|---|---|---|
| `lin37` | 29 to 35 (another labelling, nearby settings) | 10.5 to 11.8 |
| `rt05` | 23 | 6.6 to 12.4 |
| `poa1000-reach300` | 16 | 5.8 to 7.9 |
| `cg-reach200` | 32 to 45 (seven labellings) | 11.4 to 15.8, and one run unproved at 18 |
| `fnl4461fst` | 16 to 26 (four labellings) | 6.6 to 14 |

The program over subsets took `lin36` from 8 s to between 3.3 and 5.5 s on six busy cores, unverified.

## What lost

| Tried | What happened |
|---|---|
| 32 fixed stretches of sinks | On `lin37` the longest had an eighth of a round's work, and the longest single sink a twentieth |
| A stretch for each thread, and stealing halves | A step back needs a new flow. On `fnl4461fst` a round's cuts took twice the work |
| Once the cuts are in, taking the next steps while the last ones' rows are sought | Rows come a round late. On 16 threads `fnl4461fst` took 11 to 17 s against 7 to 14, and three other files were level |
| Shards a third of the size | No gain on four files |

## What holds it back

- A third of a round on `cg-reach200` is hardly shared: the order of the sinks, the exact bound, purging rows and building the shards.
- Each thread builds a flow of its own. On `fnl4461fst` 16 threads find the cuts with ten times one thread's work, and on `poa1000-reach300` with 2.5 times.
  That work also sets the number of steps, which have fewer threads. Scaling it by their share is the next thing to try.
- The checker runs the program over subsets again, on one thread. So a verified run that ends that way cannot even be twice as fast.
- A search that is handed to the workers has each of them solve the root again.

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
