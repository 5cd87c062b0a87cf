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

Fixed stretches of sinks lost. On `lin37` the longest of 32 had an eighth of a round's work, and the longest single sink a twentieth.

## What one thread gained

**The root of the program over subsets.** It was the best of four dual ascents, so it changed with the labels. But the bound says
nothing of the work. Counted work, of which 10^9 is about a second:

| Root | `lin32` | `lin36` |
|---|---|---|
| Every third terminal in turn | 1.8 to over 20 | |
| The least sum of distances to the others | 7.9 | over 43 |
| **The least distance to the farthest** | 2.1 | 8.6 |

We had expected the cutoff to matter more. Giving `lin32` its optimum at the start saved a tenth.

**The LP.** Each row is one run of 14 root-bound files, as a geometric mean against the run before the change. Single files move by a
factor of two with any change, so a difference under a tenth means little.

| Change | Time or work | Kept |
|---|---|---|
| The search of the LP's support gets 0.3 of the LP's work, not as much again | 0.82 | Yes |
| Once the cuts are in, the steps get five times their share of a round, not twice | 0.88, and 0.84 in a second run | Yes |
| Arcs are ruled out only 3% at a time, so the checker gets fewer duals | 0.96 | Yes |
| While the bound lags behind the LP's value: smaller dual steps, less discount, no new cuts | 1.14 | No |
| A discount of 0.03 or 0.2, not 0.1 | 1.07, 1.57 | No |
| A central root for the LP too | `lin37` 0.8, `fnl4461fst` 1.4 and worse | No |
