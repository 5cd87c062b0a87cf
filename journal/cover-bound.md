# Search the cover, not the graph

**Problem.** Where a price list makes a district a covering problem, every LP bound is several hubs short at the root, so the
search is long whichever is used. The flow bound takes milliseconds a node. The [star bound](star-bound.md) needed 51,000 nodes
of 200 µs on lease-360, and holds only if no edge joins two non-terminals. Three such edges, or one `replacement`, ruled it out.

Times are of one thread on a loaded machine, where one build varies twofold. Nodes are steadier, and are counted with the optimum
as the cutoff. What has no commit was a throwaway prototype.

## The choice

Both older bounds carry the whole graph to every node, though deep in the search most towns are served already. So the graph is
turned, once, into a weighted set cover that bounds every tree from below, and holds on any graph (`bound/cover/model.rs`). A
decision removes rows. The LP that is left is small enough to solve sixteen times at once, one in each vector lane: both children
of eight vertices. A child that closes decides its vertex, and the rest choose the branch.

| Kernel | Nodes | Seconds | Round 1, whole file |
|---|---|---|---|
| lease-360 | 6,900 | 0.4 | unproved in 60 s |
| entangled-360 | 14,400 | 1.2 | 20 s |
| noisy-360, one district of three | 4,900 | 0.6 | unproved |
| poles-600 | 2,400 | 0.3 | unproved |
| tiers-340 | 5,500 | 0.6 | unproved |
| radio-400 | 3,000 | 0.5 | unproved |

All 18 files of those six kinds in `tariffs` are proved, with a shifted mean of 1.1 s, and so are 18 fresh ones. Over five
relabellings of one file of each kind, nodes stay within a factor of 1.7 and times within 2.7.

On lease-300 this weaker LP has the flow bound's root gap of 10,000. So the stars' 18,500 there was no fault of their LP: their
root stops once the estimate is calm, while the bound still lags.

The LP is solved by row action, since that needs no columns, and so a node is shrunk by one filter over its rows. Means of six kernels:

| Sweeps for each look | 4 | 6 | 8 | 12 | 30 |
|---|---|---|---|---|---|
| Nodes | 24,000 | 11,600 | 8,300 | 5,800 | 4,500 |
| Seconds | 0.83 | 0.52 | 0.45 | 0.39 | 0.64 |

Steps of one length took 1.5 times the nodes of growing ones, and over-relaxing by 1.8 over five times. Choosing candidates by their
multipliers took 1.3 times the nodes of choosing by short rows.

## What the model forgets

It does not see cycles. Three things put back those that matter.

- **A floor** keeps a hub from being entered by the edge that it serves a town with, which matters where quotes differ a little. It is
  fitted to the best tree. Applied to every vertex it lost: at an ordinary junction a raised edge that the tree leaves out is lost
  for good. A kernel with six junctions around it was 1% done after 3 s, and is proved in 0.7 s without floors on them.
- **Cuts around terminals** are added where a solution leaves a set loose. Without them no radio kernel got past 0.1% in 6 s, each
  for the sake of one or two small clusters that the model thought served. A dear arc that crosses a cut becomes a column, because
  other rows have counted on its cost.
- **Cuts around non-terminals** bind only if one chosen member is in. Hubs chained in rings went from 1% done in 4 s to 0.5 s. Where
  wholesalers each feed many cabinets, 400 such cuts did not help. Eight did, once a cabinet that has only dear ways in counted as
  inside the set: 0.1 s.

Cuts with many cheap arcs made a node of one tiers kernel five times dearer and saved no nodes, so a cut must now repay its arcs.

## Counting non-terminals

A tree's non-terminals can be ordered so that each overlaps an earlier one, which bounds their number
(`bound/cover/count.rs`). On hypercubes the LP uses fewer than that. The bound is one more row, with its own multiplier at each
node, and is dropped where the LP is far above it. Dropping it wherever it was slack lost it for subtrees that needed it.

| | Without | With |
|---|---|---|
| hc8p | 0.6% done after 65,000 nodes | 4,000 nodes, 0.6 s |
| hc9u | open in the tables that we could find | its root bound is the best tree's 292: 0.2 s, verified |
| hc10u | the same | its root bound is the best tree's 575 |
| hc9p | | 10.2 million nodes: 235 s on 8 threads, verified |

It does nothing for districts, where the LP uses far more hubs than overlaps alone demand. [Branching on the count](counting.md) is left to the flow bound.

## The proof

A row is a cut, or prices on feeding, which the checker knew. It gained two rules: a layer's sink need not be required, and a dual may
price the count. Seven planted bugs, four in the model and three in those rules, each failed a test. A dual for each closed child took three to ten times as long
to check as to find, so the checker now [keeps a cover of its own](proof-rules.md).

## What lost, or is still slow

- **A cover inside an ordinary network.** With 45 junctions left around radio-400, as presolve leaves it under `--verify`, the root
  gap is 6,500 where the cut LP's is 3,400. Rows that tie a dear arc to its ends closed 450 of that and slowed other kernels twofold.
  Cuts without a rim, and random supports, closed nothing. The race is left to pick another bound.
- **Rounding the bound to the residual's common divisor** took 1.7 times fewer nodes where all hubs cost the same, and no fewer
  elsewhere. The checker would have to know the whole model, so it was left out.
- **Racing it on every graph** wasted a tenth of the time on fibre networks. It now enters only if the model prices the best tree
  nearly in full.
- **The stars still win** where a tree needs nearly every edge of its hubs, as in bip42p: 24 s, against unproved in 30.
