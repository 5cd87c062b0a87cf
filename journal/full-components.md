# Listing the full components

**Problem.** A country's map has 6,000 towns among 300,000 to 2,000,000 edges. The extended reductions look four edges ahead, and the next town
is ten away, so they stall with half of the graph left. The cut LP then needs minutes. `terrain-demanding` had a gap of 1.1% after 600 s.

**Decision.** List the full components that an optimal tree may have, and keep only their edges (`steiner/components/`). It is Dreyfus and Wagner's
program, which never passes a terminal and drops each subtree that bottleneck distances can replace for less. [The rules](../crates/proof/spec/arguments.md#full-components)
are four lines long. The checker runs them again with code of its own.

| `-demanding` | Edges before | Edges after the degree tests | Labels | Largest subtree |
|---|---|---|---|---|
| `terrain` | 1,834,282 | 14,003 | 3.0 million | 15 terminals |
| `greenfield` | 682,647 | about 9,500 | 0.4 million | 10 |

It ends where paths are nearly straight, as on rasters. On roads it does not: paths there run together, so sharing a road saves much, and large subtrees
beat the bottlenecks. [Virtual edges](virtual-edges.md) deal with those.

## Which tests

We hoped that stronger tests would end it on roads too. These are thousands of labels of each size, on a road map of 750 towns and 50,000 junctions, from a
throwaway program. A *roof* is a subtree for some of the terminals, with the others joined to it by a bottleneck.

| Tests | Size 3 | 5 | 7 | 9 |
|---|---|---|---|---|
| The first sketch, which judges a set by its spanning tree | 268 | 609 | 1,457 | |
| **A set's worth is made from its halves' worths, and each half is a roof** | 305 | 607 | | |
| Also a roof for each terminal left out, and real paths to nearby terminals | 293 | 550 | 833 | 1,095 |
| Also swapping a terminal for one close to it | 260 | 502 | 756 | 983 |
| Also a roof for every subset | 259 | 436 | 548 | |

The growth falls from 1.55 a size to about 1.1, and no further than that at any price that we could pay. The reason is in the components that pass every test from
every terminal: 579 have four terminals, 395 have seven and 298 have ten. They shrink by only a tenth a size, so even perfect tests would list sets of 30
terminals and more. We therefore kept the simplest tests that make a set's worth from its halves. On a raster they have 15% more labels than the third row, and they
need no search among the sets.

## Ties, and edges of cost 0

Every test is strict and depends only on costs. So the labels are the same in any order and on any number of threads, and the checker finds exactly the solver's.
A strict test keeps both sides of a tie, which on hexagonal cells is most of the map. So the listing first adds a little noise to each cost, as the
[extended reductions do](breaking-ties.md). Ties that are left cost only time. Presolve has contracted all edges of cost 0 by then, and the checker refuses a graph that has one.

The solver keeps one cheapest tree for each component, and the checker need not guess which. It doubles each cost and adds 1 for a tree that strays from the kept edges,
so the least label says at once whether a kept tree is as cheap.

## Stopping early

A listing that is cut short deletes nothing, since one missing component may be anywhere. Its union is still a very good place to look for trees, and virtual edges use it so.
We considered one "large" label that stands for all unlisted sets. It would have lost the test that does most of the work, that a subtree is the cheapest for its terminals, and so it
would have spread over the whole map. We did not build it.

Whether a listing will end shows at once. Size 2 has 1.3 to 1.4 times the labels of size 1 on rasters, 1.8 to 2.1 on roads and street grids, and 3 to 6 on `fibre`.
The reduction gives up in the middle of the first size that grows too much.

## Threads

The sets of one size are independent, and at first a machine's threads shared them, in the solver and in the checker. That did nothing for a fleet of one-thread peers.
Now a listing has one thread, and a large map is listed in [windows](windows.md), which threads and peers share alike.

## When it runs

It costs about 50 searches for shortest paths, whatever the distance between terminals. Where they lie close together the extended reductions are cheaper: `roads-moderate` took
2.4 s with the listing first, and 0.9 s without it. So its guess goes by vertices as well as edges. That puts it first on rasters, and after a pass of short extensions on roads.
With the listing first on everything, a sample of 16 `fibre` files took 1.7 times as long.

It does nothing for sites with a reach or a prize. Those are leaves of the tree, which is then one single full component. Their tolls also put every vertex within a bottleneck of dozens of them,
so the listing gives up in its first size. Before it did, it wasted 17 s on `drops-demanding`.
