# What a map's tasks send over the slow links

**The problem.** `utrecht-exchanges`, divided into 47 areas on six shaped peers, sent 62 MB between the sites in 100 s. Solved whole it sent 20. The rest was tasks, each with its own copy of its part of the graph.

## An area's edges

15,000 vertices round one point of each map, with about 23,500 edges. Kilobytes, under zstd at level 1.

| | Utrecht | An invented country |
|---|---|---|
| Rows of two ends and a cost, uncompressed | 157 | 163 |
| The same, compressed | 151 | 156 |
| Columns of differences, compressed together | 88 | 93 |
| The same, sorted by the upper end | 109 | 112 |
| **Each column by itself, and the costs byte by byte** | **80** | **80** |
| Of that, the costs | 51 | 52 |

Two predictors for the upper end, one for junctions and one for sites, saved 1 to 2 more, and were left out. An output now lists only the parents that changed.

**A wrong guess** was that a general compressor would halve the rows. It saves 4%. Costs are noise, so what is left can only be saved by [not sending them again](no-planner.md).

## Other messages

The host compresses any message between sites that is longer than a packet. That is for trees, ledgers and the plain solver's drafts and blocks. It is in the host, so the simulator's links carry whole messages, and err on the slow side.

Together they took a million premises on 30 peers [from 437 MB to 239](deputy.md#measured) in 145 s, in which more was done too. The two were not measured apart, nor from the deputy.

## Not built

| | Why |
|---|---|
| Content-defined chunks, so that only a draft's changed pieces cross | Both solvers renumber their vertices between drafts, and the areas' bookmark is compressed. So hardly a chunk should recur. That was not measured |
| A task that goes to the helper that had its area last, with a patch | The same renumbering, and a new planner knows no old block. Fixed pieces need neither |
