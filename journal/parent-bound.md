# Dense graphs are facility location

**Problem.** i640-321, -325 and -342 were unproved in 300 s. The flow bound's gap is small on them, but a node of i640-342
takes 50 to 80 ms, since each edge that it sweeps carries 160 commodities. The cover bound has cheaper nodes, but merges
the cost levels of long rows, and so doubles the gap. So the trouble was the cost of a node, not the tree or the bound.

**Choice.** In a dense graph a tree is a dozen hubs, and almost any hub is near any other. Forbidding cycles then adds little.
What is left is that each vertex has a parent, that a parent is in the tree, and that the root has a child. That LP has one price
for each vertex, and only edges cheaper than the price matter: about 20,000 of 409,000 arcs (`bound/parents/`).
Without the last row it would miss the root's edge, which is as large as the whole gap.

| At the root of i640-342, whose optimum is 31,978 | Bound | Work for a node |
|---|---|---|
| Cover | 31,627 | 12 ms |
| Parents | 31,774 | 0.5 ms, for 16 children |
| Flow | 31,810 | 50 ms or more |

It borrows the cover bound's method: both children of eight vertices in the lanes of a vector, a few proximal steps, and
integers for the bound. For fixed shares, a price's best value is where the shares of the parents that it reaches add up to
the vertex's own. That is one pass with no branches, so no state is kept for edges.

The checker needs no new rule. A price is a layer whose sink is its vertex, and the root's bonus is one more.

| Tuned with the optimum given, on four files | Mean work, s |
|---|---|
| 12 sweeps, branching on the least sum of estimated subtrees | 1.18 |
| Branching on the strongest weaker child | 0.89 |
| And 8 sweeps whose steps grow faster, with more damping | **0.66** |
| Momentum, 6 sweeps, or shorter lists of parents | Within 5% |

| CPU seconds, one thread, single runs on a loaded machine | Round 1 | Now |
|---|---|---|
| i640-321, -325 | unproved in 300 | 5.8, 4.0 |
| i640-342 | unproved in 300 | 30.67 |
| i640-323 | 48, on another day | 3.2 |
| i640-241, -245, -143, side by side | 12.9, 7.5, 0.9 | 0.8, 0.8, 0.2 |

**Where it loses.** With 12 edges at a vertex (i320-315) its gap is half as large again as the flow's, and its tree about 500 times
the size, with nodes 50 times cheaper. When it always started first, the race often kept it, and i320-315 and i640-113 took
several times as long. So it goes first only above 20 edges at a vertex, and not at all if it underrates the best tree by half a hub.
On a sparse graph of 42 vertices that passed that test, it branched for 27 s on vertices that its cycles made it indifferent to.
So dual ascent is tried at its nodes too, with a sixteenth of the work, and more while it closes them.

**Not tried.** Shrinking the graph below the root and branching on the number of hubs, since the node's cost was the trouble.
Rows against cycles of two would close some of the gap on sparser graphs.
