# Many threads that began together, or one long step, took a peer past its `--memory`

Class 4. Fixed.

**Seen.** lin34 without presolve took a peer of 100M and 32 threads to 271 MiB. After a first fix a hypercube still took one of 120M to 134, once. A sweep of 30 shapes, with budgets near the least that starts them, then found more:

| File | Threads | Budget | Peak | The step |
|---|---|---|---|---|
| A hypercube of 114,688 edges, without presolve | any | 134M | 143 | One round of the LP built 20 shards in a row |
| lin37, and a grid | 32 | 109M, 83M | 114, 96 | Each thread of presolve had labels for the whole graph |
| Two hypercubes | 4, 32 | 72M, 110M | 78, 129 | Each tile copied its window three times |
| G103 | 32 | 166M | 167 | A shared presolve makes its first pass twice, side by side |
| A random graph, without presolve | 1 | 280M | 299 | Each pair of the LP's shards is told of each arc that both hold, and here they share most |
| G103, without presolve and the LP | 1 | 171M | 255 | The first node of the cover bound |
| G103, and a grid with prizes, without presolve | 4, 1 | 170M, 91M | 163, 88 | The first LP, and then a weighting search that began after the stop |

**Cause.** A peer [watches its size](../memory.md), and keeps a quarter for the steps that its workers end before they see their stop. These steps were larger than that, or too many at once.
When a search begins, every free thread starts a round of heuristics, and that was the first case. The 134 had nothing to do with threads, nor with a late watcher: the shards took 0.3 s and 45 MiB, with no look at the stop.
It showed only if the limit fell within them, and a peer of 120M had nearly always been stopped just before.

**Fix.** The number of threads that begin together follows how often the job's needs fit in the peer (`times_it_fits` in `schedule/pool/scheduler.rs`): so many rounds of heuristics, and three times as many threads of presolve. A job that fits only once is presolved by one thread, without tiles.
Each shard, their pairs, a worker's first LP or node of the cover, the weighting search, a tile's window and the beginning of a presolve ask for room first (`search::with_room`). The thread itself reads the size then, and counts what the others have asked for, so no watcher need be in time.

**Test.** In `cli/tests/end_to_end/limits.rs`, `many_threads_that_begin_together_stay_within_the_memory`, `a_round_of_the_lp_that_does_not_fit_is_not_let_past_the_memory` (146 MiB of 138 before), the same for `shards_that_share_most_arcs` and `the_first_node_of_the_cover_bound`, and `threads_that_presolve_together_stay_within_the_memory`, which failed only now and then.
`steiner/tests/memory.rs` refuses a third of these steps, and demands the same answers.

**Cost.** With a large file and little memory for each thread, fewer threads presolve it, or look for trees in a search's first seconds. A file of 200,000 edges gets one thread below 280M, and all of 32 from 1.4G. Each such step of over 1 MiB reads the process's size.
What a step asks for is an estimate, so a job that only just fits may fall either way: of 23 tight cases, one is now set aside and two are now proved.
