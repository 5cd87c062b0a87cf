# Virtual edges: the LP's gap, made up place by place

**Problem.** On roads and street grids [the listing of full components](full-components.md) never ends. Its tests compare a subtree with the bottleneck distances between
terminals, and those are about a tenth more than joining two terminals is really worth. So every good component has something to spare, and a chain of them can pay for bad links.
The cut LP knows the true worth, but on the whole of `roads-demanding` it had a gap of 0.07% after 200 s.

**Decision.** Add edges to the map (`steiner/virtual_edges/`).

1. List only the components of up to four terminals. Their union has a sixteenth of the edges, once each chain is one edge.
2. Run the cut LP on that union for a few rounds, and turn its dual into a tree on the terminals, with a price on each edge.
3. Add that tree to the map, each edge a little dearer than its price. The bottlenecks are now the LP's, and the listing ends.
4. Solve what it leaves. More edges can only lower the optimum, so if no virtual edge is used, that tree is the map's optimum.
5. Otherwise make the used ones dearer. Try that on the edges that are known until none is used, and go back to 3.

The checker needs almost nothing new: adding edges is sound for a lower bound, whatever they cost. It never sees the LP or the prices.

## From the cut LP to a tree

The LP over full components has an optimal dual that is a tree on the terminals. We do not solve that LP. The cut LP's dual is feasible for it, but its sets cross.
Uncrossing a whole nest of sets against a tree turns out to be one pass of Kruskal's algorithm: at each join, link the two members with the largest discounts, and take the lesser
discount off. On a map of 750 towns the LP's bound was 4,141,272.4, and the tree's total 4,141,272.8.

The first try was 0.2% off, and lost 0.45% once mended. The LP had limits of 1 on each arc, and rows that let a vertex be entered only once. Those hold for a tree, but not for
each component by itself, and the gradient method had priced them freely. This LP now runs without them, and without the rows that keep an edge from feeding itself.

## What lost: pruning by the whole gap (d5fea9d)

The textbook way is to price the components, and keep those whose reduced cost is within the gap. We built that first. Its listing must allow every subtree the *whole* gap,
and that is ruinous even when the gap is tiny. These are millions of labels on `roads-demanding`, whose towns are about 2,200 apart:

| Allowed | 0 | 44 | 109 | 544 |
|---|---|---|---|---|
| Labels | 3.0 | 4.1 | 5.7 | over 21, unfinished after 50 s |

That map's gap is 423, or 0.004%. `manhattan-demanding` has one of 7,187, which is two towns, and it grows with the map. With virtual edges each place pays only for its own part of the gap:
the margins end at 1.0% of the mean price on the roads and 1.4% on the grid, from a start of 1%, and the listings have 4.0 and 2.0 million labels. It also needs no good tree beforehand, no second LP,
and no proof that the prices are a feasible dual.

## How to raise

Counted work in units of 10^9, and the edges used in each solve. `L` is a complete listing.

| | `roads` | `manhattan` | Solves on `manhattan` |
|---|---|---|---|
| The LP to 0.1%, a first margin of 1% | 7.3 | 7.1 | 106 L 117 83 43 30 15 8 4 2 1 1 0 L 0 |
| Also raising the edges that share a terminal | over 9.5 | over 13 | 106 L 85 42 14 7 2 2 1 0 L 0 |
| The LP to 0.02% | 6.6 | 7.5 | 40 L 60 45 18 13 11 5 1 1 1 1 0 L 0 |
| That, with raises half as large | 6.6 | 8.4 | 15 solves between the listings |
| That, with the first listing cut short at size 5 | 7.9 | 8.7 | It needs a third listing |
| That, with a first margin of 0.3% | 6.1 | 6.8 | 57 L 89 62 31 18 13 5 2 1 1 1 0 L 0 |

The first margin is now 0.05%. Those two maps take the same time with it. But `backbone` has only 500 towns among a million edges, and its components reach 35 terminals.
There the smaller margin halves the labels of the larger sizes, and the map is proved in 59 s, where 0.15% and 0.3% leave it unproved in 90.

We expected that raising a whole neighbourhood would end the long tail of solves. It does, but a patch of dear edges brings back the growth that they were to stop, and the second listing took 2 to 4 times as long.
Small raises and many solves are cheaper.

**So the solves had to be cheap.** Each was of all the known edges, and `manhattan` with 24,000 towns took fifteen, a third of all its work. A raise changes the optimum mostly nearby. So after one, only the places
where the tree has to change are solved, with the rest of it contracted, until no virtual edge is used there. On `manhattan-demanding` that is 2 to 90 million units a solve, against 200.
But prices are nearly tight everywhere, and a change in one place can make a virtual edge pay far away. So a solve of everything follows, and it takes two or three before one finds nothing.
Places that reach 14 edges from the change left 0 to 2 such edges, and those that reach 8 left 1 to 8.
