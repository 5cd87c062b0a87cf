# The exact methods, and what each buys

**Problem.** `pace` mixes grids with ten terminals, group problems with huge costs, rectilinear trees with a thousand
terminals and graphs built to defeat LPs. No one method suits them all, and nothing may key on a name or a size.

**Decision.** Keep four: the [cut LP](cut-lp.md) with a search, a pruned program over sets of terminals, the plain one, and a
program over a tree decomposition. They once ran in a fixed order with fixed budgets. Now they [race](scheduler.md).

## What each buys

`pace`, one thread, 20 s a file, CPU time on a loaded machine, at 7d3aa3a. The mean is geometric and shifted by 1 s.
SCIP-Jack's times are from the suite's table, on another machine.

| Switched off | Proved of 200 | Mean |
|---|---|---|
| Nothing | 200 | 0.109 s |
| `all-subsets` | 200 | 0.112 s |
| `treewidth` | 199 | 0.109 s |
| `lp-support` | 200 | 0.116 s |
| `probing` | 200 | 0.121 s |
| `feed-rows` | 199 | 0.125 s |
| `subsets` | 200 | 0.157 s |
| `cut-lp` | 184 | 0.398 s |
| The LP and all three programs | 161 | 1.056 s |
| SCIP-Jack | 190 | 0.577 s |

Differences under 0.01 s are noise. At 60 s a file it is 200 and 0.11 s, against 191 and 0.66 s.

## Few terminals

Iwata and Shigemura prune by separators, and Hougardy and others by bounds. We do both, with a bound made from one dual
ascent, in which each terminal's share of the costs is paid by the farthest vertex that is left.

- It first ran after the reductions, and bought almost nothing: on the grids they had already spent 3 s. Run before them, it
  takes track1-151 from 3.0 s to 0.11 s.
- A failure must be cheap. The work for each size of set rises and then levels off, and that level, carried forward,
  is the program's forecast.
- With up to 129 terminals it sometimes won (track2-161, 80 terminals, 1.8 s) but more often lost 1 to 3 s. So it stops at 64.
- On dense graphs it took up to 500 MB and failed, where the flow bound needs under a second.
- A second try on what the LP had left (7fe044e) bought nothing: 0.124 s with it and 0.119 s without, on 119 files.
- With 13 terminals and unit costs nothing is pruned, and the plain program is ten times faster than the pruned one. It is
  kept for that: 0.11 s on track1-087, against 0.5 s by the flow bound.

## Width

We nearly left this out, since only track2-079 needed it. Two things changed that.

- A long narrow network has small LP gaps all along it, and a search pays for their product. On strips 4, 6 and 8 vertices
  wide, with every other vertex a terminal, the LP's search proves none in 10 s. With this program they take 0.7 to 1.7 s.
- Equal steps give equal tables, so they can be remembered. The 36,414 steps of track2-079 are only 41 different ones,
  which take about 2 s.

The order is by least fill or [a sweep](borders.md), and the decompositions in PACE's files are not read. Beyond a width of 14 it gives up at once.

## Dense maps

The LP was first used only below 2.9 edges a vertex. A geometric graph with 6 then stayed 0.17% from proof after 30 s. What
makes the LP good is that cuts are local, not that edges are few. With the LP that file takes 0.4 s. It was the first sign that
such rules were wrong in kind.

## Checks

Besides the tests against brute force, 3,135 random graphs of 18 to 120 vertices were each solved seven ways (everything,
the flow bound, the LP in two settings, the pruned program, the width, and a random mix). No two proofs differed.
