# Rings

## The problem

The cheapest network is a tree. In the optimum for Germany's 6,000 towns one cut parts 2,975 of them, and no carrier would lay that. `protect` asks that a site survive any one cut.
A set of vertices then no longer determines a plan, and nearly all of the plain solver's reductions are unsound. So rings have a crate of their own, `rings`, whose solutions are edges.

Unless they say otherwise, times are single runs on one thread of a busy machine. They compare options, and are no benchmarks. "500 towns" is `generate --towns 500` with seed 1, and "1,000 with 100" has 100 of them protected.

## The model

A plan is an undirected *core*, with directed trees on it. [The certificate's page](../crates/proof/spec/certificate.md#protected-sites) has the rows. A prototype in floating point chose it:

| 6,000 towns | Protected | Greedy repair above the tree | Best plan above it | Gap | Seconds |
|---|---|---|---|---|---|
| Invented | 2% | 4.3% | 2.5% | 0.04% | 354 |
| | 10% | 13.8% | 7.9% | 0.08% | 353 |
| | All | 50.8% | 39.5% | 0.37% | 331 |
| Prince Edward Island's roads | 2% | 5.5% | 3.4% | 0.36% | 248 |
| | 10% | 14.5% | 11.9% | 0.36% | 249 |
| | All | 51.5% | 49.9% | 0.08% | 80 |

It needed 1 and 17 nodes for 100 and 200 towns with a tenth protected, and 9 and 307 with all. At 500 it guessed 20 million. Solving windows of 300 vertices afresh cut its gap by 25 to 65%. SCIP never left the root at 500 towns in 25 s.

- **A bridge of the map counts as two routes.** The prototype cut the map at its bridges instead. That needs a case for each of prizes, drops and several exchanges, and a strength on the arc needs none.
- **The solver takes its rows from the checker.** It names a row, such as a cut by its set, and the checker writes out the terms. So no invalid row enters the LP, and no row can rest on a branch, which had given a prototype of the longest route a false proof.
  The price is that the two share the model. It is therefore held against brute force, against a forger who climbs by subgradients, and against a flow model that HiGHS solves (`scripts/fuzz-rings.py`).
  The first forger changed one price at a time, and reached the optimum on only 10 maps of 120, so he could have shown little.
- **Nothing is deduced at a node but its bound.** A code alone then says what a node holds, and each record of a certificate stands by itself.

## Why the first solver lost to its prototype

That solver is at 0f3d04a4. With a tenth of 6,000 towns protected it was 4.3% open after a minute on a shared core, with a plan of 1,381 million and a bound of 1,322. Later runs put the optimum between 1,343.5 and 1,346.3.
So the plan was 2.7% off and the bound 1.6%, and each had its own cause.

- **The plan.** [A bug](bugs/windows-asked-trees-for-two-routes.md) made windows ask trees for two routes. They had half of the time, and gained almost nothing. We had taken that for a limit of windows, and built dives before we found it.
- **The bound.** It was the same LP, and slower to converge. It had 36,000 vertices where the prototype had 25,000, and a column for leaving out each junction, which tied its rows together. These two were not measured apart.

## What it does now

| Step | Why | What it gained |
|---|---|---|
| The checker condenses the map, and gives a whole street one column of the core | A street with taps is in a ring whole or not at all. First-order steps learn that slowly | Lauf, all protected, has 33,500 columns for 20,500 vertices. It was not timed alone |
| A group's tap stands for it as a source of later flows | Nothing leaves a group, so each sink searched its way to the root | Lauf's second round, from 17 s to 0.2. With the steps below it is proved in 8 s, and was 22% open |
| A dual simplex (`linear`), with reliability branching | A node needs hundreds of pivots, where steps needed thousands of passes | With zero-half cuts, 200 towns from 10 s and 163 nodes to 0.4 s and 11 |
| Zero-half cuts in place of blossoms | One rule of the checker then covers blossoms, combs and partitions | At 1,000 with 100, the bound is 266.48 million with neither, 266.82 with them and 266.83 with halves of halves, after 6 s |
| A cut's set takes its hinterland | See below | 500 towns, from 0.09% open after 25 s of search to proved at the root in 1.2 s |
| So does a half's handle | The same | 1,500 towns after 8 s: 459.991 to 460.009, of 460.060 |
| Dives | See below | At 1,000 with 100, and with that bug mended, the plan from 267.28 million to 266.92, which is within 0.001% of the bound |
| A spare edge is tested by a short search round it | Each test had walked the whole plan | The first plan for 6,000 towns, all protected, had taken 7.5 s, and each rounding 1.5. They were not timed again |
| Bounds are rounded up to the costs' common divisor | Invented costs are whole thousands | Not measured alone |

### The hinterland

With the simplex and the halves, six of eight maps of 300 and 500 towns closed at or near the root. Seed 1 stayed 0.1 to 0.17% open at both sizes, through hundreds of nodes, with values that were nearly whole.
We guessed at a blossom round the root, and then at cuts that were found too late. Separating at an average of earlier values changed nothing there. A list of each round's rows showed the cause: a set of about 40 vertices, in a city, round after round.

A flow finds the smallest violated set, which holds only vertices in use. A path between two of them through an unused junction then counts as two ways in, and a city has hundreds of such paths.
Each unused vertex now goes with the nearest one in use. Adding the filled set beside the small one was no better than adding it alone.

### Dives

With trees, a ring spans hundreds of towns, and the LP smears it over whole districts. Searched windows can solve about 250 junctions. A picture of the LP beside the plan showed that they differed on a far larger scale.

| At 1,000 with 100 | Plan, in millions | Seconds |
|---|---|---|
| Rounding the root | 267.3 to 267.9 | |
| Searched windows, with the bug above | 267.20 to 267.28 | 10 |
| Larger ones, by steps or by the simplex, with the bug | 267.37, 267.52 | 13 |
| The first descent of the whole search | 266.97 | 20 |
| A dive on the edges that the LP or the plan uses | 266.94 to 267.12 | 0.8 to 1.7 |
| The same from an earlier root, and with no halves at all | 267.13 to 267.16, and 267.45 to 267.59 | 2 |
| With edges of low reduced cost too | 267.29 to 267.33 | 7 to 11 |
| On the root's own LP | 267.11 | 5 |
| Taking edges out of the core as well as putting them in | 266.98 to 267.22 | 1, but 5 to 8 at 500 with 50 |

A dive's plan is merged with the best by a search of the edges in which they differ. Dives and searches are tasks that hold their own small maps, so idle machines take them.

### Two methods

With trees the simplex loses. At 500 with 50 it has 12,000 rows and 2,000 fractional columns, a pivot takes 0.5 ms, and 10 s from nothing leave the bound 3% short. Steps get within 0.3% in 1 s.
Starting from the steps' duals, with their rows *anchored*, needs 7,000 to 9,500 pivots, where their rows alone had not ended after 12,000. That pays only when values are nearly whole, and then it ends a proof in 0.1 s.
So a search with trees takes steps at each node, and the simplex finishes it. A search with none, and every searched window, uses the simplex.

`rules` has steps of its own, which project each vertex's columns onto a simplex. Streets that share a column break those blocks here, so the two were not joined.

### Branching with trees

Maps of 400 to 800 towns, with a third or a half protected, are the smallest that need a real search. One thread, in nodes and seconds:

| | 400 with 200, seed 22 | Seed 24 | 500 with 150, seed 23 |
|---|---|---|---|
| Steps, and the dearest doubtful column of the core | 139, 43 | 256, 43 | Open after 865 and 300 |
| The same, with the core's vertices too | 141, 62 | 489, 106 | |
| The simplex, with reliability branching | 23, 33 | 51, 54 | Open after 69 and 240 |
| **Steps, with pseudocosts from the children** (`linear/pseudocosts.rs`) | 73, 26 | 213, 34 | 662, 223 |

Trials make the tree a fifth as large, but a node of the simplex takes 1 to 3 s, and one of steps 0.15 to 0.3. Pseudocosts cost nothing.

### What else lost

| Idea | Result |
|---|---|
| Dropping cuts with a dual under 1%, 5% and 10% of a usual cost | The bound after 7 s fell from 266.87 to 266.84, 266.25 and 265.58 |
| Halves at an average of earlier values | 0.005% of the bound with trees, and a loss with none |
| Reliability branching by first-order steps, in the first solver | A third of the nodes, and each cost three times as much |
| Rings chosen on a skeleton of crossings, in the first solver | 0.3% on Lauf with 12 sites protected, and nothing with 120. It was deleted with that solver |

Not tried: fixing by reduced costs, the plain solver's cuts as a start, and closing places apart. Gaps fell below their targets without them.

## Along roads

Where some sites need only one route, a map with drops goes to the plain solver first (`trees.rs`), for a checked bound and a tree. The tree gets rings, and the plain solver is run again with those rings free.
On Lauf with 120 protected sites that takes the plan from 8.54 million to 6.48 in 4 s. Its bound is 5.5% below that, and the cut LP then takes over.

**A duct along a road is that road's trench.** The importer makes a ladder of the two, whose rails would pass for two routes. There were three ways to mend that.

- Rows that say which edges share a trench are exact, but need a new section of the file, and a new rule for every cut.
- Moving the duct onto the road loses the cost of its links, so a plan could not be built for its price.
- We keep both, and sever the dearer wherever it would close a cycle. Every plan is then as dear as it says. The optimum is over fewer plans, and the answer counts the length that gave way.

[A later pass](trenches.md) has replaced this rule: a line gives way if more than half of its run between junctions lies within 10 m and 30 degrees of a cheaper one that is on a cycle. Judged edge by edge, a fork that begins beside a duct would be cut off.
Lauf with its 35 ducts and all sites protected has 3.8 km of such lines, and is proved in 9 s.

## On 32 cores

These are single runs of `scripts/bench-rings.py` on an idle machine, verified. Seeds 11 to 13 had not been used before. The towns on roads are 6,000 random taps of Prince Edward Island.

| Map | Protected | Result | Seconds | Of processor |
|---|---|---|---|---|
| 300 towns, seeds 11 and 12 | All | Proved | 0.7, 1.0 | 6, 6 |
| 500 towns, seeds 11 to 13 | All | Proved | 4.0, 1.2, 0.7 | 54, 13, 5 |
| 6,000 towns, seed 11 | 120 | 0.0017% | 120 | 2,756 |
| | 600 | 0.0065% | 120 | 2,770 |
| 6,000 towns, seed 1 | All | Proved, in 389 nodes | 48 | 945 |
| 6,000 towns on roads | 120 | 0.115% | 30 | 639 |
| | 600 | 0.052% | 30 | 664 |
| | All | Proved | 18 | 334 |
| Lauf | 120 | 0.056% | 30 | 627 |
| | All | Proved | 4.1 | 49 |

With 120 of 6,000 towns on those roads, three fresh seeds (41 to 43) reached 0.1% in 38, 26 and 18 s, on 31 threads.

On one thread, 3,000 towns with all protected are proved in 25 s, and 6,000 are within 0.017% in 33. With a fiftieth they are within 0.015% in 150 s, and on roads with a tenth within 0.031% in 70.

**Threads gain little on the bound.** On roads with a tenth protected, one thread had 0.086% after 35 s, and 32 had 0.052% after 30. The LP gets 12 of them.
In a profile of one thread, 50% of a round is steps and 20% flows, which are shared. The other 30% is not: the slacks, the halves, the matrix, the checker and rounding. So a round can be at most about three times quicker. That is what stands in the way, with the hundreds of rounds that halves need.

## Beside HiGHS and SCIP

Each has one thread. Neither can find the cuts by itself, so each was given the whole integer program with every plain cut that our root had ended with, and our time to find those is not counted against it.

| | Gridwise, from the file | HiGHS 1.16 | SCIP 10 |
|---|---|---|---|
| 200 towns | 0.3 s | 0.9 | 0.9 |
| 500 towns | 1.1 | 4.8 | 3.9 |
| 300 with 30, seed 2 | 4.2, or 11 with a certificate and assertions | 49 | 59 |
| 300 with 30, seed 3 | 0.9 | 8.7 | No plan after 20 |

On the flow model of `scripts/fuzz-rings.py`, which needs no cuts, HiGHS took 124 s for 60 maps of 40 towns and 131 s for 8 of 90, with the time to build them. Gridwise took 1.8 s and 0.5.
On maps of `generate` that model is far slower. These are processor seconds, and for the rivals only those of the solve. Their optima were ours.

| Towns, protected | Gridwise | HiGHS | SCIP |
|---|---|---|---|
| 12, all | 0.01 | 0.1 | 0.1 |
| 20, all | 0.02 | 5.2 | 4.7 |
| 20, 5 | 0.01 | 12 | 30 |
| 30, all | 0.03 | 21 | 12 |
| 30, 6 | 0.03 | Open after 40 s | Open after 40 s |

That says as much of the model as of the solvers. The table with our cuts is the harder test.

## What was checked

- Brute force agreed on 3,000 small maps, and HiGHS on 93 larger ones with drops, prizes, free edges and 0 to 3 exchanges. Each certificate passed. Nearly all closed at the root, so they say little of the branching.
- The certificates of 500 towns, of 1,500 (15 nodes, 1.8 MB) and of Lauf with all protected (0.4 MB) passed.
- Six one-thread peers on two cores, of which two were killed in each run, proved 300 towns with 30 protected, and 1,500 with all. Five of them ran windows in the first. The optima were those of one machine, the certificates passed, and no promise was broken.
- [Thirty peers](runs/long-search-of-0.6.md#a-search-for-rings-on-30-peers) proved 500 towns with 150 protected ten times sooner than one thread.

## Still open

- 6,000 towns with a fiftieth protected are not proved. Their gaps lie in many places, which should be closed apart.
- A round at the root works on the whole map, though late in a run only a few places are fractional.
- A fleet can still need [ten times the nodes](runs/long-search-of-0.6.md#stolen-nodes-catch-up) of one thread.
- The root's LP runs on one machine. A fleet shares only its windows and the search.
