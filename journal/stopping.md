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
| 3.6 s | The checker's statement of a cover, in the shared search | Polled for each row. The node stays open |
| 2.8 s | The LP's witness, which floods the map from each sink | Polled for each sink. One that is cut short rules nothing out |
| 2.0 s | The checker's reading of that witness | Polled for each sink |
| 1.4 s | Finding what each group encloses | Polled for each site |

**The checker** takes a `Stop`, and a stopped check fails like a rejected one. So a stop can pass nothing, and the solver needs no new path: a rejected lemma already
changes nothing. It only does not blame a technique while it is stopped.

**Nothing waits for a single pass.** Reading a file, copying a graph and sorting its edges are not polled. The longest such stretch was 1.4 to 2 s, on the
two million edges of `terrain-demanding`, with five times as many busy threads as cores. Polling them all would put a flag into every constructor. Instead nobody waits for a worker:
`solve` answers with what it holds, a peer acknowledges a cancel without it, and a process exits without joining it. Such a pass only keeps one thread from its next job.

At 35d2ce3d, `solve` was sent SIGTERM ten times on five large maps and cities, on a busy machine. Nine runs exited within 0.25 to 0.86 s. One, on `terrain-demanding`, took 1.39 s.

## Random stops

`steiner/tests/stops.rs` makes graphs of 15 odd shapes, with prizes, groups, many roots and six kinds of cost, switches techniques off at random, and stops each at a random moment.
A deaf loop counts no work, so the test reads the processor's clock. Its unit is what the same process spends on one reading of the file, and it allows 100 after the stop.

| Edges | Graphs | Latest stop, in readings | Most work after it |
|---|---|---|---|
| 30,000 | 300 | 2,500 | 96, in [a dense LP](bugs/dense-lp-delays-the-stop.md). The next was 29 |
| 200,000 | 520 | 150 | 21 |
| 600,000 | 76 | 70 | 23 |

Another 400 graphs of 400,000 edges all kept within the test's limit. The usual figure is 1 to 4. About half of the graphs were proved before their stop.

The suite runs 30 graphs of 60,000 edges, which shows only a gross fault: with `Effort::spend` made deaf it still passed, since each turn has a budget too.
To look for a quadratic loop, run it with `GRIDWISE_TEST_EDGES=600000 GRIDWISE_TEST_SEEDS=0..400`.

`estimate` [heeds a limit too](bugs/an-estimate-never-ended.md), and a signal ends it at once. A huge run [stops ahead of its limit](bugs/a-huge-file-ends-late.md), but is [late after a signal](bugs/a-signal-ends-a-huge-run-late.md). A cover of 50,000 terminals is still at its root after 50 s, with a gap of 4%, and stops within 0.3 s.

## Rules, wide reaches and countries

A peer with one thread was sent a cancel after two or three waits of 2 to 40 s, on a machine whose load reached 260. These are the most processor seconds that it spent after one.

| Map | Seconds |
|---|---|
| Lauf with a reach of 250 m, and 6 million edges | 1.7 |
| 100,000 premises with a reach, and with a longest route | 0.7 and 0.5 |
| 6,000 towns, a tenth protected | 0.9 |
| Leipzig with capacities | 1.9 |
| A million premises with a longest route | 2.4 |
| A million with no rule | 5.3, if it came 4 s after the submission. Later 0.7 |

The cancels of the million took up to 15 s to be acknowledged, with the peer nearly idle. The shared disk is the likely cause, and that was not shown. Ten million were not tried.

### The gaps between polls

The profiling timer was used again, at a twentieth of a second, for 30 to 50 s of `solve` on two threads. These are the most processor seconds that a thread spent with no poll.

| Map | Seconds | Where |
|---|---|---|
| Aachen with a reach of 400 m, and 100,000 premises with one of 40 | 0.5 and 1 | The checker's duals; the thread that watches memory |
| 100,000 and 300,000 premises with a longest route | 0.5 | Reading, cuts, crossover |
| 146 protected towns on 97,000 vertices | Under 0.5 | |
| Prince Edward Island with capacities | Under 0.5 | |
| A million premises by areas | 4.5 | Writing each area's file for the checker. A bookmark took 4, and cutting the areas out 3.5 |

Each `solve` ended within half a second of its limit. The million's are single passes over the map, so they grow with it and shrink with the threads. Its run did not get past the first areas.
