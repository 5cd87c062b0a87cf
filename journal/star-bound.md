# A weaker bound wins on covering problems

**Problem.** The flow bound spends most of its time on commodities. On hypercubes and bipartite graphs it needs hundreds of
thousands of nodes all the same, and hc7p took over 100 s. What do the commodities buy?

Without them the LP asks only that each vertex is entered once, and that no edge is used more than either of its ends.
Root values, from a throwaway prototype:

| | No commodities | 16 | All | Optimum |
|---|---|---|---|---|
| hc7p | 7,645 | 7,646 | 7,647 | 7,905 |
| hc8p | 15,105 | 15,110 | 15,116 | 15,322 |
| bip42p | 24,371 | 24,374 | 24,374 | 24,657 |
| i320-341 | 16,112 | 16,138 | 16,173 | 16,296 |
| i640-313 | 35,059 | 35,076 | 35,138 | 35,535 |
| cc5-3p | 6,835 | 7,066 | 7,175 | 7,299 |

A few commodities buy too little for their cost, so it is all or none.

## Quasi-bipartite graphs

Where every edge touches a terminal, the weak LP falls apart into stars once each terminal has a toll. A node of hc7p then
takes about 12 µs in place of 500. hc7p is proved in 13 to 16 s, and bip42p in 12 s, where random dives had put the flow
bound at about 2,000 s. Times are CPU seconds of one thread on a loaded machine.

Two things were needed.

- An unused star's own toll goes stale, and shook the method when the star came back. Setting it from the last pricing, with
  a higher penalty, took a cut-down bip42p from many thousands of nodes to about a hundred.
- The LP has whole solutions that are not connected: in the first seconds of hc7p, four inner nodes in five held one. Dual
  ascent at those nodes cut the search from 1,140,000 nodes to 390,000, in the same time.

The bounds race for each part. On most covers the [cover bound](cover-bound.md) now wins, and it holds on any graph.

## All graphs: lost

Commit ac0903d gives edges between two non-terminals a multiplier at each end, and prices only the edges that are cheaper
than a toll. The prototype promised a factor of three on dense graphs. With the optimum as the cutoff, and with the edges
between terminals taken out, which favours the stars:

| | Stars: nodes | Seconds | Flows: nodes | Seconds |
|---|---|---|---|---|
| i320-315 | 12,139 | 3.8 | 971 | 1.6 |
| i320-343 | 5,685 | 2.9 | 721 | 3.3 |
| i640-243 | 2,315 | 1.2 | 131 | 1.2 |
| i640-313, cutoff 170 lower | 9,835 | 8.6 | 705 | 5.7 |
| i640-341, cutoff 90 lower | 5,137 | 10.5 | 259 | 8.3 |

With those edges in, the stars needed up to three times as many nodes again. So it was removed.
