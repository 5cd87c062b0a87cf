# Finding the optimum is part of proving it

**Problem.** A search under a cutoff that is one step too high does more work, and misleads the race's estimates. With the
flow bound a tree doubles for every 0.1% that the cutoff is too high. Local search on trees stops far above the optimum of a
cover: on lease-360 it ended 25,000 above, which is 16 hubs, and every better tree is several moves away.

## Weights on the terminals

The best heuristics for set covers leave rows uncovered, and raise the weights of those that stay so. Ours must also keep the
tree connected, and count real costs. So a terminal may pay a **fee** instead of being joined, and the fee is an edge to one
more vertex. The state is then a minimum spanning tree again, and every move is priced exactly, whatever the graph.
A step joins one stray tree, drops what no longer pays, and raises the fees that are still paid (`heuristic/weighting/`).

Experiments were throwaway prototypes, on the kernels of 19 hard districts and covers. A hit is a run that reached the best
tree known; runs differ by several hits between seeds.

| Tried | Result |
|---|---|
| Annealing on the vertex set, as in round 1, 50 ms of work | 10 hits of 76 |
| **Fees**, the same work | **39**, and 49 with a slower rise |
| Dropping vertices until the tree would beat the best, as row weighting does | 15 of 66, against 23. Where dear roads compete with leases, it strips the tree bare |
| Raising the fees of all terminals of a stray tree, not just its root's | 34 of 76, against 38 |
| Taking a vertex in only at a gain | A fifth more excess |
| A vertex free to move again at the next step | 23 hits, against 39: it circles |
| Building the forest afresh for each step | 40 µs a step. Changing it in place, and pricing only the vertices on a new cycle, takes about 10 |
| Crossing each tree with the best one, district by district | 84 of 126, against 78. Not worth its code, since separators split such districts |
| A random rise for each descent, or a rise that cools | No gain |
| Fees that start low | It spends thousands of steps raising them: lease-400 was 0.6% above after 8 ms, against 0.03% |

It finds the best known trees of hc9u and hc10u in under 50 ms of work, where annealing was 1 and 14 edges above after 200 ms.
It was as good or better on 14 more dense and sparse files but two, so annealing is gone. It does badly where trees have long
chains of non-terminals, as on street grids, since it prices the removal of one vertex and not of a path. It is also weak
on `noisy`, where many covers are the smallest and only their noise tells them apart.

## Its share of the work

It gets a trial of a few milliseconds before the first bound of a race, and then work beside the proof: more the later its
last find came, between 4% and 30% (`branch/improver.rs`). A first rule let every find earn three times the work so far.
That found i320-315's optimum in a quarter of a second, and spent three more quarters before the search could begin.

Nodes, and all counted work in seconds, on one thread:

| File | Without | With |
|---|---|---|
| poles-520 | 8,171, 0.98 | 915, 0.18 |
| satellite-260 | 12,177, 0.81 | 2,733, 0.30 |
| lease-360 | 12,814, 0.46 | 7,109, 0.35 |
| noisy-300 | 7,823, 0.84 | 4,645, 0.70 |
| i640-213 | 4.08 | 2.69 |
| lease-400, whose optimum the search finds at once | 32,081, 1.30 | 31,805, 1.41 |
| G201, a sparse map that it does not suit | 0.54 | 0.56 |
| Mean of 32 files | 0.88 | 0.82 |

What is left to gain was measured later, with the optimum given by `--start` and weighting off:

| Nodes | lease-360 | noisy-300 | entangled-420 | radio-440 | tiers-340 |
|---|---|---|---|---|---|
| Without weighting | 8,214 | 11,099 | 20,358 | 11,345 | 5,795 |
| With it | 7,021 | 6,965 | 15,715 | 9,378 | 5,833 |
| With the optimum given | 7,021 | 4,461 | 15,715 | 10,619 | 5,461 |

So it is insurance against a bad early dive more than a gain in the mean: the searches find good trees themselves.

## Rounding

The flow and star bounds also round their LP at the search's nodes. Without that, the 2R files take three times as long, and the mean of 232 files
is the same. It earns its work by the weighting's rule (`allowance.rs`).

Until 8b1f3ce an explorer also dived from the root, starting from a pool of 20 different trees. It had cut cc6-3p from 50,000 nodes to 15,000.
Once the weighting search existed, it [bought nothing](search-ablation.md#restarts-exploring-and-sides).
