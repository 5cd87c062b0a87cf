# Count the non-terminals, and branch on their number

**Problem.** Where all edges cost about the same, a tree's cost is mostly its number of edges, which is that of its non-terminals
but for a constant. The LP may use a fraction of a vertex too few, and a branch on a vertex does not take that away, since others
stand in for it. On cc3-11p the flow bound uses 91.65 edges where a tree needs 92, and the search was estimated at 60 to 75 core-hours.

Two things are done about it. Both are the technique `counting`.

## A bound from overlaps

A tree's non-terminals can be ordered so that each overlaps an earlier one, which bounds their number. The
[cover bound](cover-bound.md#counting-non-terminals) prices that as one more row. It closes hc9u and hc10u at the root. hc9p takes 10.2 million
nodes: 235 s on 8 threads, verified.

## A branch on the number of edges

The variables of a code go on past the vertices: `n + k` asks for `k` edges or more. The flow bound prices the limit as a *rebate* on
every arc, and the other bounds ignore it, which is only weaker. The checker gained the same: a range of edge counts in a node, and
one number in a dual. The root of a shared search tries both children, and takes the split if the product of their gains beats that of
the best vertex (`branch/counting.rs`).

| cc3-11p, with the optimum given | Nodes | Time on one thread |
|---|---|---|
| Without | 2 × 10⁷, estimated | 60 to 75 core-hours, each ± 55 |
| With the split, priced at the usual penalty | 5 to 7 × 10⁶, estimated | 14 to 24 core-hours, each ± 12 |
| **With the split, and a high penalty first** | **7,013** | **173 s**, verified |

The first try failed because the rebate must reach most of an edge's cost, and every potential must follow it. At the usual penalty it rose by 8
in 25 rounds, of the 78 or more that it needs, so the split seemed to gain nothing. At 64 and then 16 times the penalty it reaches 70 in 10.

It is a rare gain. On cc3-12p, cc6-3p, cc9-2p, cc10-2p, cc10-2u and i640-313 one child gains nothing, so the split is not taken. A gain below the costs' common
divisor does not count: with unit costs the limit would only make the objective flat.

**Not built.** The split below the root, and for the stars and the cover. In bip52p and bip62p the gap is three to four edges, so by our
arithmetic the nodes that close already use as many edges as the best tree. Taking a constant off every edge seemed to show otherwise, with
estimates 100 times lower, but it had only made larger trees beat the cutoff.

## The attack

`proof/tests/count.rs` and `cover.rs` hold the rules against every tree of tiny graphs, with blind witnesses. Twelve planted holes each failed them:
four in the overlaps, five in the edge counts and the rebate, and three in the rule below. `every_optimum_survives_on_its_own_path` found a real
bug before it landed: undoing two limits left the first in force.

## What the long proofs needed besides

- **A cheap check of the stars.** Their bound went to the checker as a dual on the whole graph, and a verified search of bip62p made 3.2 times fewer
  nodes a second than a plain one. The rule for parents now knows that a vertex earns nothing from its own parent, which is all that the stars add to it.
  That factor is now 1.3, and 1.5 on bip52p. These are single runs of about 10 s on a loaded machine.
- **No better branching.** Seven other scores and strong branching among 6 to 32 vertices gained nothing beyond the estimates' noise.
- **Better trees**, from `examples/long_search`. Weighting with a rise 30 to 250 times slower suits the covers. On the `cc` graphs, annealing with
  moves of one or two edges reached 1,176 on cc12-2u in 7 s, where `solve` had 1,193 after 60. It is useless on covers, and is not part of the solver.
  Solving a random part of the tree exactly, over and over for minutes, improved one of six trees.
  Folding hc12u by a symmetry and weighting the half gave 2,254 within minutes, where 25 runs on the whole stayed above 2,256. Both were throwaway scripts.
- **Orbital branching** was not tried. Only hc11u and hc12u have symmetry to speak of, under 10¹² ways, and their searches are estimated at over 10³⁰ nodes.
