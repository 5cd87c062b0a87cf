# A longest route

**Problem.** Ordinary GPON reaches 20 km. In Prince Edward Island's optimum a third of the premises are further along the cable, and one is at 95 km. No planner can build that.
With a limit on routes, a set of vertices no longer determines a plan, and every reduction that trades one path for another is unsound.

**Decision.** A second problem, in `crates/rules`, with solutions of edges and no reductions. The plain solver runs first, unless the rule surely binds. Its optimum is a checked bound, and the answer if it keeps the rule.
Otherwise a cut LP with *route cuts* and annealing take turns on all threads, and a branch and cut on links closes the rest. The checker gives every bound, from the file's own arcs. A country is divided into [districts](districts.md).

These are single runs on a crowded machine, with files from `import --max-route METRES --too-far serve`. The first build (0f3d04a4) had five threads. The targets are for 32 cores, [where they were timed once](runs/ten-million-on-one-machine.md#the-second-run).

| Map, exchanges, limit | The first build | Now | Target |
|---|---|---|---|
| Lauf, 1, 5 km | 0.019% in 2 s. Proved within 50 s. Its certificate has 41 MB | One thread: 0.015% in 5 s, proved in 20 | 0.02% in 30 s, and half of such maps proved in 120 |
| Aachen, 1, 3 km | 0.02% in 8 s, and 0.0014% in 30 | One thread: 0.01% in 5 s, proved in 9 | The same |
| Lauf, 1, 4 km | About 0.11% in 25 s, with straight lengths | One thread: 0.053% in 16 s, and no less in 45 | The same |
| PEI, 19, 20 km | 0.22% in 130 s | One thread: a plan within 1% of the last in 17 s, and 0.1% in 49 s, in 0.3 GB | 15 s, and 0.1% in 120 |
| Leipzig, 26, 10 km | 1.5% in 120 s | Four threads on shared cores: 0.08% after 150 s and 294 processor seconds, and 0.06% after 194 s, in 0.7 GB | The same |
| Utrecht, 47, 10 km | Not tried | Two threads: 0.007% in 26 s, in 1 GB. The rule hardly binds, so this is the plain bound | The same |
| PEI and Utrecht at 200 km, which the plain optimum keeps | Not timed | PEI is now 2 to 5% slower, in three pairs of runs. Earlier, on one thread: 4.5 s against the plain 4.1, and 21.5 against 19.4. They were 5.4 and 22.6 while each plain tree was crossed with the first plan, and walked twice | At most 10% slower |

## What a prototype had shown

It ran on one thread, in floating point with no checker. "Proved" was to one part in a million.

| Map, exchanges | Limit, km | Sites too far in the plain optimum | Best plan above it | Gap | Seconds |
|---|---|---|---|---|---|
| Aachen, 1 | 3 | 22% | 0.030% | Proved | 64 |
| Lauf, 1 | 5 | 9% | 0.024% | 0.011%, and open after a search of four minutes | 60 |
| Lauf, 1 | 4 | 25% | 0.25% | 0.16% | 273 |
| PEI, 20 | 20 | 39% | 2.5% | 0.10% | 1,090 |
| Leipzig, 25, with its drops fixed | 10 | 17% | 1.0% | 0.18% | 1,025 |

It allowed *every* site 1.1 times its shortest route. The product allows that only to a site that is too far, so one whose shortest route is 19.99 km has ten metres to spare. That is a harder problem.

It lost with grafting alone (2 to 18% above the plain optimum), with ruling out arcs by distance (0.1% of a region's), with route cuts as prices for the plain solver (60% of the rise), and with fixing the drops first (Lauf pays 0.093%, and not 0.024%).
It also gave a false proof, 0.007% too dear, through a cut that held only in its branch. So here the search for cuts never sees a node's code, and the checker passes a cut without one.

## The model

Each vertex chooses one link: the arc that it is entered by, or its absence, which costs its prize. That choice has no row. Steps project onto it, and the bound takes each vertex's cheapest link.
So groups, prizes and several exchanges need no tolls, and the checker has only two kinds of row. A directed cut is a route cut that leaves no route at all, so one shortest-path search checks both.

The prototype had equations for the choices, and needed 60 s on Lauf at 5 km. The first build of this one (2e2fee6e) was at its LP's optimum after 30 rounds, and proved the map to the cent in 50 s on one thread, with 28 nodes.
We had expected first-order steps to miss the last cent, which is one part in 600 million. They reach it in double precision, once a node's values are whole.

## What each change gained

These are single runs on a crowded machine, whose speed varied by a factor of two. Trust rounds before seconds. Lengths were straight lines, and a site that was too far had 1.1 times its shortest route.
Bounds and plans are in per cent above the plain optimum. *East* is the 3,000 easternmost premises of PEI, with two exchanges and 20 km, and its optimum is 1.478. *Centre* is Leipzig's central 2,500, with two exchanges and 1.5 km, whose LP gives 2.633.

| Change | Before | After |
|---|---|---|
| Steps with no branch on the data: rows and vertices in runs of one size, columns by a flat list, projection by trying every subset | Centre: 1.8 ms a step | 1.2 ms |
| Long cuts that repeat each other are passed over, and soon dropped | Centre, after 6 s: 0.44 | 2.10 |
| They are dropped after four idle rounds, and not one | East, round 40: 1.32 | 1.44 |
| Duals move 8 mean costs for each unit that values do, and not 3 | East, round 15: 1.26 | 1.46 |
| Eight nested directed cuts, kept for eight rounds, with more overlap | Centre, round 15: 0.51 | 1.50 |
| Three nested route cuts from one corridor | Centre, round 25: 2.31 | 2.51 |
| A row's step grows with its dual, by the power 0.7 and not 0.3. It is now 0.5 | East, round 15: 0.80 | 1.21 |
| Directed cuts must be broken by 0.1 at first | Lauf at 4 km, after 3 s: -0.11 | -0.01 |
| Crossover parts a trunk that turns round from the drops along it | 9,000 premises of PEI: 1.349 | 1.330 |
| Half of the annealing's walks pass by drops and dead ends | PEI, one turn: 3.59 | 3.49 |

Dead ends lose their way back, in the checker too. That shortens cuts, and was not measured by itself.

Annealing leaves the details worse than it found them: from the best plan it ended 0.7% dearer. It pays only because crossover then takes the better side of each place.
With no LP to follow it is poor, at 5.5 on Centre. Following the settled LP it came within 0.01 of the bound, at every heat from 0.3 to 10 times the first guess.

## What lost, and wrong guesses

| Idea | Result |
|---|---|
| Diving: fix one link in each place of doubt, solve again, and round | Lauf at 4 km, in 30 s: 0.23 to 0.27 by four rules for the link, where annealing had 0.20. Taking dear links in lifted the LP to 3.3 |
| Rounding by the shortest routes within the LP's support | PEI: 3.59, against 3.52 by Prim's algorithm |
| Keeping the guide's discount to the end of a run, or cooling less | No difference that repeated |
| A weighted cut beside each plain one | East, round 40: 1.302 against 1.305. Of some 3,000 priced long rows, a handful were weighted |
| Longer steps for route cuts as such | No gain at 5 or 25 times |
| Blaming the annealing for PEI's gap | It stood at 3.5 with the LP at 2.3, and no heat, discount or length of run moved it. The gap lay where the LP was nearly whole, and still late. On East the plan was right and the LP crept from 0.84 to 1.48, because cuts were dropped and found again |
| Stepping only where values still move | Not built. A quarter to a half of the vertices move in the middle rounds, and finding cuts is half of a node, so it could gain two times at most |

## A quicker root

On an invented country of 100,000 premises the first build needed nine rounds and 184 processor seconds to come within 0.29% of the plain optimum. So rounds were few, and each was far too dear.
A step took 35 ms, and moved 2,500 bytes a premise. The ninth round's search for cuts took 84 s. Bounds below are in per cent from the plain optimum, and times are processor seconds.

| Change | Before | After |
|---|---|---|
| Steps in single precision, sixteen rows or vertices at a time, with 16-bit columns and no factors. They hold only the *change* since the run began, so the last cent is still found | 35 ms a step | 10 ms |
| All feeds from the start, and searches that cross a street in one stride. Feeds keep values from rising along a street, so its last link stands for it. These two were not measured apart | Round 6: -2.1, and round 9: -0.29 | Round 6: -0.19, and round 9: -0.08 |
| One batch of flows for each thread, and not one for 512 sites | 206 million units in round 3 | 73 million |
| Route cuts have a budget, which exchanges share equally. A city's are dear, and gain next to nothing | About 6 s in round 4 | Under 1 s, and the same bound |
| The duals' steps fall with the round's number from the second round, and not the twelfth | Round 9: -0.068 | -0.031. PEI was a little slower, at 3.13 against 3.22 in round 12 |
| Cuts must be broken by 0.25 at first, and not 0.1 | Leipzig, after 27 s: -1.21 | About -0.85 |
| Annealing begins within two links of a dispute, and not 3 to 30 | Leipzig: a plan of 1.21 in 4 s | 1.12 in 1 s |
| Four short runs, each from the last one's crossover | 0.16 in 5 s | 0.11 in 7 s. One long run at any heat stayed above 0.14 |
| Grafts follow streets, skip drops that are in time, and mend twice as many sites each round | 6 s | 2.4 s |

Weighted cuts are gone from the solver, since they alone needed factors. [Better ones](weighted-cuts.md) came later. 0f3d04a4 has them, and the steps in double precision.

| What lost | Result |
|---|---|
| AVX-512 for the rows too | The compiler chose gathers, and a step took as long as before it was vectorised. Only the columns have it |
| A budget for the flows, so that few sites search far | Leipzig, round 10: -5.0, against -0.24. The long searches are the ones that count |
| 24 nested cuts with more overlap, or at most 20 paths | No gain for the time |
| 400 steps a round | The same bound in round 12, for half as much time again. 100 steps and more rounds did as well as 200 |

## The search, and exchanges that cost something

| Change | Before | After |
|---|---|---|
| A split may be on a vertex, which counts for four of its links. Barring an arc had left the LP its reverse | Lauf at 4 km on one thread: nodes closed from depth 20, and 0.15% was left after 45 s | From depth 4, and 0.045%. Other seeds left 0.08 to 0.18%, since their root's plan was poor |
| One cut has all the links that leave the roots, and a route cut takes an opening last | Lauf with 12 candidates at 2.5 km: 2.4% after 30 s, with the LP below the plain optimum | 0.07 to 0.56% after 25 to 35 s, in four runs with other trials switched on |

**A wrong guess** was that the LP opened a fraction of each candidate, and needed a split on them. It opened none: flows find the cut round the roots last.
Splits by the duals at stake did no better than those by cost. Four times the route cuts gained Andorra a few rounds, and no time.

## How it was tested

4,000 tiny maps agreed with brute force in the first build, and each had its certificate checked. `scripts/fuzz-routes.py` holds maps of about 80 vertices against a flow model in HiGHS, every other one in districts. 72 have agreed.
A test lightens random cuts for as long as the checker passes them, and climbs on their prices: no bound passed the optimum. Nobody but their author has yet tried to forge the rules.

## What is left

- A region's root runs on one machine. A fleet shares only a country's districts, and the search.
- A region's gap lies in many places, so branching will not close it. Those should be closed apart. We blamed that for Lauf at 4 km too, [wrongly](weighted-cuts.md).
- With a reach the flows take ten times as long, since each site has some twenty ways in.
- The relaxation still serves sites with a revenue that are too far, so its bound is low on such maps.
- A large map's first good plan waits for five rounds of the LP. Until then it has the shortest routes, which cost 30 to 65% more.
