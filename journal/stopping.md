# Stopping within a second

**Problem.** A limit of 120 s ended after 200 s on a city. Reading the code had not found such loops, since a loop is long only on some shapes of graph.

**Finding them.** A scratch build let every poll of the stop flag reset a counter of its thread. A profiling timer raised that counter each tenth of a CPU second, and
printed a backtrace whenever it reached a multiple of six. That names the loop itself, which the places of the polls around it would not. It ran for up to 100 s on each of 81 files.

| Longest gap | Loop | Now |
|---|---|---|
| 57 s | The checker's searches from each leaf | Polled between searches |
| 17 s | A dual ascent, to see whether the cover bound suits | It is given the flag |
| 14 s | The LP's first ascent, when a sink merged before its first cut | Polled for each sink |
| 7.8 s | The checker's program over subsets | Its meter polls |
| 6.6 s | One step of the weighting search, which tried to drop every vertex | Polled for each vertex |
| 4.8 s | The cover's cuts, at a hub | Polled for each column |

**The checker** takes a `Stop`, and a stopped check fails like a rejected one. So a stop can pass nothing, and the solver needs no new path: a rejected lemma already
changes nothing. It only does not blame a technique while it is stopped.

**After the stop** came a second wait. Presolve made a plan of what it had, and `solve` opened it, which took up to 12 s on two million edges on a busy machine. A `solve` that holds a tree now
keeps its last draft instead. Drafts come whenever the graph has shrunk by a sixteenth, so little is lost.

Nine runs on `lauf-all`, `aachen-full`, `roads-demanding` and `terrain-demanding` then ended 0.2 to 1.5 s after their limits, on a machine with three times as many busy threads as cores.

**What is left.** Single passes over the graph are not polled. On `terrain-demanding`, with two million edges, the checker's survey and the LP's set-up take up to 1.5 s each,
and nothing stops the reading of the file. In the shared search, the checker passes one node's moves without a poll. One statement of a cover took 3.6 s on a city.
