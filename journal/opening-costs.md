# Exchanges that cost something to open

## The problem

Exchanges were free, so a plan used every one that saved a metre of cable. On Prince Edward Island they served from 61 to 18,268 premises, and one plan opened an exchange for five.
A planner who has a list of candidate plots needs the solver to choose.

## The design

A candidate's root is a vertex of its own, its *gate*, and one edge from there to the candidate bears the `opening_cost` (`maps/src/model/openings.rs`). The instance is then an ordinary one.
The solver, the checker, the formats and the fleet know nothing of it, so the choice is proved as any plan is. A `required` candidate stays a root, and its gate is a terminal. Any other has only its shortest drop.

A plan takes the gates' edges out before it draws anything, and treats the cost as the exchange's fee. So the bill, the shares, the phases, `compare` and `curve` all count it by the code that they had for connections.
The test holds 25 random streets against a plan for each set of their candidates.

## What lost

| Option | Why not |
|---|---|
| The cost on each of the exchange's drops, as a site's fee is | An exchange that uses two drops would pay twice |
| Several drops for a candidate | Built first. Two drops of a closed one were [a way through its plot](bugs/a-closed-exchange-lends-its-drops.md). To stop that needs an arc with a direction: with edges of cost *a* from the gate and *b* to each road, one drop and two must both cost the opening, so *b* is 0 |
| The opening as a cable of no length | Every sum would have come for free, but a line of no length is invalid in a GIS |

## What it does not do

Single runs on two cores of a busy machine, with the profile `quick`:

| Map | Result |
|---|---|
| 600 invented premises, 3 candidates | Proved in 0.06 s. One opens |
| The same, with a longest route of 1,300 m | **4.4% open after 55 s.** The bound never left the plain optimum |
| 100,000 invented premises, 86 candidates at 150,000 | 5 open. Within 0.001% at 70 s, and not proved at 90 s. With their 46 exchanges free, such premises are proved in 31 s |

**A wrong guess:** that a longest route would simply work beside it. The plan is right and keeps the rule, but it is not proved. The cause was not looked for. Likely the route cuts are met by opening a fraction of each candidate, so branching on the gates first is the thing to try.

It is refused with `protect`, where a gate's edge would pass for a trench, and between towns, whose import has no gates yet.

An exchange's `capacity` is refused too, by name. A prototype lowered each opening price by μ, added kμ for the k = ⌈premises / capacity⌉ that must open, and annealed for the plan.
It left 0.08% on Lauf, 0.16% on Prince Edward Island, and 0.5% with no spare capacity. To ship it, the file format and the checker need loads, and the search a second kind of solution.
