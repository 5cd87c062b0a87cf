# A good tree in the first tenth of the time

**Problem.** On `fibre` the aim is a tree within 0.1% of the optimum in the first tenth of the time, without slowing
the proof. A shortest-path tree and three passes of local search, after the degree tests, met it for 3 to 7 of the 49
files. A tenth is the time of only about five such passes, and reading, renumbering and reporting took two of them.

**Decision.** `presolve/first_tree.rs` works on the instance as given, beside the reductions, and reports every round.
The aim is now met for 37 to 40 files, and the mean time of the proof fell from 0.70 to 0.64 s. All figures are from
a loaded machine, with the two builds run back to back on one thread. `steiner/examples/first_tree.rs` times a file.

| Change, each on top of the last | Files in time |
|---|---|
| Before | 3 to 7 |
| No waiting for the reductions, more moves a pass, a bucket queue (7743a1b) | 20 |
| Repairing the Voronoi diagram only to half a move's length | 22 |
| **Growing the tree without the costs that no tree can avoid** (67d659d) | 37 to 40 |

- **Unavoidable costs.** Every tree pays for one edge at each terminal. With that taken off, a terminal behind a dear
  edge is no longer put off until the tree has grown past it. I029 starts 0.09% from the optimum, not 0.37%. It is
  five lines, and was worth more than all the work on local search. On G107 it is slightly worse, 3.5% against 3.2%.
- **More moves a pass.** The published pass freezes the subtree below each move. Ours judges all moves against one
  tree and lets them compete in Kruskal's algorithm. One pass takes I041 from 0.42% to 0.15%, not 0.29%.
- **The bucket queue** (`frontier.rs`) nearly halves the time to grow a tree, and takes about 15% off a pass. Its worst case
  is small costs behind a huge one, which all share a bucket: such a grid of 500,000 edges takes 3.3 s, not 3.0 s.
- **Rounds are rationed on one thread.** Three rounds were 40% of the time for a generated map, which the reductions
  finish at once. Rationing them by edges for each terminal took such maps from 0.31 to 0.21 s, against 0.25 s before.

## What lost

These were throwaway experiments, and have no commit.

| Option | Result |
|---|---|
| Mehlhorn's construction | Half the time, but three times the gap, which takes a whole pass to make up |
| Trying only the moves on long key paths | A pass is 10 to 30% faster, and gains half as much or less |
| Following a dual ascent, then three rounds, on the G files | 0.16 to 0.30%, at 9 to 17% of the time |
| Ascend-and-prune on the G files: presolve on the edges of no reduced cost | Within 0.013%, but at 33 to 61% of the time, all of it added to the proof |

## What is still missed

All six G files, where local search ends 0.2 to 0.7% from the optimum, and about three I files. With four threads the
proof halves and the first tree does not, so the aim holds for 28 files.

The LP used to keep its trees and bounds until its step ended, which could be many seconds. It now reports them as
they come. On PACE track2-191 a tree within 0.1% is seen after 0.5 s, where it used to come only with the proof.
