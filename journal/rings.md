# Rings

## The problem

The cheapest network is a tree. In the optimum for Germany's 6,000 towns one cut parts 2,975 of them, and no carrier would lay that. `protect` asks that a site survive any one cut.
A set of vertices then no longer determines a plan, and nearly all of the plain solver's reductions are unsound. So rings have a crate of their own, `rings`, whose solutions are edges.

All times below are single runs on one thread, of a build with assertions, on two cores that other work shared. They compare options, and are no benchmarks.

## The model

A plan is an undirected *core*, with directed trees on it. [The certificate's page](../docs/reference/certificate.md#protected-sites) has the rows. A prototype in floating point chose it:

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

## Along roads

Lauf has 6,000 premises with drops, on 23,561 vertices. Its plain optimum is 6,121,603, and the plain solver proves that in 2 s. With 120 protected sites the cut LP had not reached it after 45 s.
So a map with drops goes to the plain solver first (`trees.rs`), for a checked bound and a tree. The tree gets rings, and the plain solver is run again with those rings free.

| Step, each after the last | 120 protected | 12 protected |
|---|---|---|
| Shortest paths and ears | 8,536,442 at 1 s | |
| Ears on the plain optimum | 6,557,750 at 2 s | |
| The best trees on those rings | 6,476,118 at 4 s | 6,194,365 |
| Rings from the skeleton, and the best trees on them | 6,475,434 | 6,174,348 |

The *skeleton* has only the crossings and the protected sites: 2,168 vertices. The tree's edges cost a twentieth there. At a quarter, its rings were no better than the greedy ones.
We had guessed that the greedy rings were the cause of the 5.5% gap with 120 sites. But the skeleton's own LP shows its rings within 1.5% of the best for that tree, and they gain nothing. The gap is most likely the bound's, which is still the plain one.

## What lost: reliability branching

Each node tried eight new columns and two known ones both ways, by 100 steps, and scored them by the Lagrangian. The commit "Hang plain trees on rings, and try reliability branching" has it.

| All protected | Nodes, by the most doubtful edge | With trials | Seconds | With trials |
|---|---|---|---|---|
| 150 towns, seeds 2, 3 and 4 | 199, 107, 183 | 73, 35, 59 | 10.8, 13.6, 11.0 | 21.5, 8.0, 14.6 |
| 200 towns | 163 | 33 | 10.2 | 8.3 |
| 300 towns, after 100 s | 646, open at 0.23% | 223, open at 0.41% | | |

It leaves a third of the nodes, and each costs three times as much. It finds good plans later, since those come of nodes. It may win on a tree of millions, where few columns are new.

## What was checked

- HiGHS agreed on 85 maps of 25 and 40 towns, with drops, prizes, free edges and 0 to 3 exchanges, and each certificate passed. They took 3 s against its 82, but nearly all closed at the root, so they say little of the branching.
- 200 towns, all protected, on three peers of which one was killed every 5 s, beside other jobs: the optimum of one machine, a certificate of 12 MB that passed, and no promise broken.
  An earlier run had failed twice over. The checker of histories took each ring for a broken promise, and now cuts each edge of a plan instead. And a peer's count of the jobs that it holds fell below 0 as it placed them, which that later run did not show.
- Prince Edward Island, with 116 of 58,234 premises protected, is within 2.2% of the plain bound after 75 s.

## Still open

- The targets are not met, or not measured on 32 cores: 0.05 to 0.2% at 6,000 towns in 120 s, and proofs at 300 and 500 towns. With a tenth of 6,000 protected, one thread is at 2.7% after 60 s. 300 towns with a tenth protected are proved in 10 s.
- Nothing is reduced. Dead ends and vertices of degree two could go before the LP, as they do for the skeleton, and reduced costs could fix columns.
- Along roads the LP starts from nothing. The plain solver's cuts are valid rows, and would start it at the plain bound.
- The root and its windows run on one machine. Only the search is shared by a fleet.
- Gaps lie in many places, and branching multiplies them. They should be closed apart first.
