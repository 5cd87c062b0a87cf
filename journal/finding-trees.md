# Finding the optimum is half of proving it

**Problem.** With the LP bound a tree doubles for every 12 to 25 units that the cutoff is too high, which is 0.1%. With no
heuristics the `branching` suite takes four times as long, and five files go unproved. And depth-first search can stay under
one bad early choice: i640-211 was still 68 above its optimum after 4,700 nodes, where the whole proof needs 1,700.

The cost above the optimum after a few seconds of one thread, from single runs on a loaded machine:

| Method | i320-315 | i320-343 | i640-211 | cc6-3p | bip42p |
|---|---|---|---|---|---|
| Random starts, local search and an elite pool (4413b1e), 5 s | 126 | | 148 | | |
| Annealing on the vertex set, 3 s | 54 | 0 | 88 | 340 | 380 |
| Annealing on the edges that the root LP likes, 2 s | | 0 | 103 | 257 | 522 |
| Rounding the LP at the search's nodes, 10 s | 0 | 25 | 68 | 23 | 10 |
| Random dives from the root, rounding at each level, 3 s | | 25 | 7 | 37 | 40 |

No one method wins. Annealing suits the dense graphs, and dives the sparse ones. So a thread rounds at its nodes, and an
explorer dives and anneals from the root, giving three quarters of its work to whichever has found the better tree.

Dives start from a pool of 20 different trees: they keep part of one, or what two share, or only what a few use. On cc6-3p,
cc9-2p, cc3-10p and i640-314 the mix of all three had about a fifth less excess over the first 6 s than keeping part of one
tree alone, though seeds differed by as much. No run reached the best known tree of those four in that time.

The heuristics get 40% of the bound's work at first, which falls to 6% over a minute or so. Between about half and twice
those shares the total hardly changed: a search costs about 1.6 times what it would with the optimum given. In a fleet the
explorer's share shrinks with the depth of a thread's task, since rounding in hundreds of subtrees is varied enough.

The explorer is insurance. It does nothing for the suite's mean, but it took i320-343 from 3,485 nodes to 917.

**Still open.** cc6-3p took 50,000 nodes before the pool and 15,000 with it, in one run each. It needs 9,700 with the
optimum given.
