# Exchanges that cost something to open

## The problem

Exchanges were free, so a plan used every one that saved a metre of cable. On Prince Edward Island they served from 61 to 18,268 premises, and one plan opened an exchange for five.
A planner who has a list of candidate plots needs the solver to choose.

## The gate

A candidate's root is a vertex of its own, its *gate*, and one edge from there to its *plot* bears the `opening_cost` (`maps/src/model/openings.rs`). A `required` candidate stays a root, and its gate is a terminal.
A plan takes the gates' edges out before it draws anything, and treats the cost as the exchange's fee. So the bill, the shares, the phases, `compare` and `curve` all count it by the code that they had for connections.

With one drop that is an ordinary instance. With two, a closed candidate is [a way through its plot](bugs/a-closed-exchange-lends-its-drops.md).

## No gadget closes that way

We looked for one of edges, prizes and groups, since the solver and the checker would then need no change. There is none once the opening costs more than the drops.

Take drops of no length to roads *a* and *b*, and an opening of *F*. The gadget's best tree for feeding both costs *F* more than its best for feeding neither, and has three arms from one fork: to the root, to *a* and to *b*.
Without the arm to *b* it feeds *a*, which must still cost *F*, so that arm saves nothing when it goes. Nor does the arm to *a*. Without the arm to the root it leads from *a* to *b*, which must cost *F* too.
So no arm saves anything by itself, yet all three together save *F*. Edges add up, and prizes and groups are only lost *faster* when more arms go. That is a contradiction.

## The rule is in the file, and has a price

The file says that a plan touches a plot only if it has its gate's edge. `crates/exchanges` keeps that by [Lagrangian relaxation](capacities.md).

1. The plain solver runs with no rule. If no cable crosses a closed plot, that is the optimum.
2. Otherwise the edge by which it leaves the plot gets a *surcharge*, and the gate's edge as much less. A candidate that opens and uses that edge pays the same in all, so the bound stays valid, and the shortcut no longer pays.
3. If a candidate is so close to opening that no surcharge settles it, the search branches on it.

With a reach, a drop is cut where it passes other sites. Those vertices are *yards*, under the same rule. With a longest route `rules` works on arcs, and simply has none into a plot from outside.

| Option | Result |
|---|---|
| Only the shortest drop (dd038835) | Small towns 2.5% too dear at the median, and 20% at worst |
| The cost on each drop, as a site's fee is | Two drops pay twice |
| One surcharge on all of a candidate's drops, and on every closed candidate at once. Built first | A candidate that opens without some drop is undercharged by it, and opens for that. Lauf with 12 candidates at 3,000 went back and forth for seven solves, and then branched: 11 s |
| Arcs in the plain solver | Not tried. Every reduction is undirected |
| All such files to `rules` | Not tried. It has no reductions, and takes 20 s where the plain solver takes one |
| The opening as a cable of no length | A line of no length is invalid in a GIS |

## What it does not do

- With a longest route the plan is poor, since annealing seldom opens another exchange: Lauf with 12 candidates at 2.5 km is 0.67% open after 30 s on one thread. It was 2.4% until [the LP had a cut round the roots](longest-route.md#the-search-and-exchanges-that-cost-something).
- **Exactness has cost speed.** Each set of surcharges is a solve of its own. On three shared cores Lauf with 12 candidates at 3,000 was proved in 8 s, with 3 nodes. 100,000 invented premises with 102 candidates were 0.017% open after 100 s and five solves.
  With one drop each, a like map was within 0.001% at 70 s. There a way through a plot saves far more than the first surcharge, which grows fourfold in each solve. To start it at the gap was written, and not measured.
- The plain solver runs within one machine's presolve, so a fleet shares only the branches.
- It is refused with `protect`, where a gate's edge would pass for a trench. Between towns it needs no rule, since cable may pass any town.
