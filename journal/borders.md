# A program over borders is a better order, not another program

**Problem.** SCIP-Jack proves track2-124 in 12 s by dynamic programming over borders. We took 190 s. Presolve leaves four grids of 9 by 49 vertices, with every other one a terminal, whose LP stays a whole edge short.

**The first guess** was that we lacked that program, and that it would need pruning by duals to beat 12 s twice over, since the checker runs it too. Measuring the borders first saved building it. The grids can be swept
with nine or ten terminals on the border, which is 256 or 512 representatives. Our order, by least fill, ate holes all over the grid, and their rims met in bags of up to 15 vertices.

A sweep is an order of elimination like any other. So the program over a tree decomposition stays, and takes the lightest of three orders: least fill, and a beam search from either end (`exact/treewidth/order.rs`).
Least fill is still needed where a graph branches like a tree. The checker's rule takes any order, and did not change.

| One thread, verified | One grid | track2-124 |
|---|---|---|
| Least fill | Unproved in 25 s | 190 s, as listed |
| A sweep that keeps the border small | 0.9 s for one, and three unproved in 6 s | Unproved in 30 s |
| **A sweep that keeps the bags small, with quicker tables** | 0.13 to 0.18 s | **0.66 s** |

- **Bags, not borders.** The smallest border takes a terminal first and brings a non-terminal in, which then has four edges joined to the large table one by one. Taking the non-terminal first leaves a small
  table on four terminals, which is joined once. That is a quarter of the weight. A beam that counts each border twenty times goes back to the first way; once or twice is best.
- **A terminal weighs 2 and any other vertex 3**, since a terminal cannot be left out.
- **Tables.** Joins now refuse cycles, so partitions with different numbers of blocks are thinned apart. Thinning waits until the eliminated vertex is gone. The two were changed together with the order, and not timed alone.

Grids of the same kind and 10, 11 and 12 vertices wide, with 1,000, 451 and 480 vertices, take 0.7, 0.5 and 1.3 s. No bag may have over 15 vertices.
