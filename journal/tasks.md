# Blocks and tasks

**The problem.** A real map is all root: a quarter and four regions kept 14 of 900 threads busy. [Rounds of tiles](tiles.md) were the only way to share a root, and new work did not fit them.

- A round was a draft that every peer copied, and a helper had to parse the job's file and repeat the first reductions.
- A round moved at the pace of claims and gossip. Eight tiles of 10 ms took 86 ms on eight idle peers of one site.
- The presolver had to return a round from its outermost loop, and take the results back through a second method. Probing and the LP want a map from several calls deep.

**The design.** A task is a kind and a few blocks, named by their hashes (`search/src/tasks/`). A planner posts a batch on a board, and runs the last missing task itself until all have outputs.
Its peer leases the others to its own threads and to helpers (`protocol/src/schedule/pool/tasks/`). `steiner::tasks::map` hides all of it, and with no other machine is a rayon map that serialises nothing.

## Who holds a task

These were weighed, and only the last was built.

| Option | |
|---|---|
| A path code for each task, in a ledger, with the search's claims, gifts and rescue | That is what tiles had. Claims and finished codes travel by the beat. Every peer must know the batch to read its codes, so each batch is a draft. And a thief must still go to the planner for the blocks, so the planner is no less needed |
| The planner only waits, and its thread counts as free | One place would decide everything. But a lost message then needs a timer to be right, and a lone thread, a racer and a challenger need a second way |
| **The planner's peer leases tasks directly, and the planner runs what is missing** | One message each way for a task. Leases are hints, so they may be wrong. The presolve itself is still claimed and rescued |

So tasks have no codes, and no ledger. What that costs is in [the last section](#what-is-left).

The planner takes tasks from the end and everybody else from the beginning. So they need not agree on anything until they meet, and a batch that is sorted longest first is run in that order.

## A blocking map, and a simulator with one thread

The simulator cannot run a solver that waits for another machine. This one never waits: `Batch::advance` runs one task and returns. `map` is a loop round it. The synthetic presolver and the tiles
return after each call, so the simulator interleaves them with messages and faults. A real `map` there runs all its tasks in one step.

## A planner's death

Its successor begins at the last draft and asks for the same tasks again. Outputs are kept by name at the helper, the planner and its gateway, and are sent to whoever holds the claim next.
That works only if the planner is deterministic from its draft, so probing takes no seed from the run. The *oldest* 32 MiB are kept, since a replay stops at the first that is missing.
Tiles depend on trials that are not deterministic, so they leave a bookmark before each round, as they left a draft before.

## Measured

Simulated seconds, with tasks that only take time. The tests and their limits are those that rounds had.

| | Rounds | Tasks |
|---|---|---|
| 120 s of work on 3, 24 and 120 peers | 41.5, 6.1, 2.2 | 40.6, 5.6, 1.6 |
| The same in ten rounds, on 24 | 9.5 | 8.3 |
| The second half of a round, after a helper's death, and after the holder's. The ideal is 60 | 62, 69 | 61, 61 |
| Twenty rounds on 8 peers, and with two of them a thousand times slower | | 11.2, 14.9 |

Real processes with one thread each, and tasks that sleep. These are single runs on four cores of a crowded machine.

| | 0.3 | Tasks |
|---|---|---|
| 100 rounds of 8 tasks of 5 to 15 ms, on 8 peers of one site. The longest tasks add up to about 1.4 s | 8.6 s | 2.4 s |
| The same on 3 sites of 4, shaped | 8.6 s | 5.2 s |
| 5 rounds of 200 tasks of 50 ms, each round with a new block of 4 MB, on 8 peers. The ideal is 6.3 s | 7.2 s | 6.9 s |
| The same on 3 sites of 4, shaped. The ideal is 4.2 s | 8.9 s | 8.5 s |

On 12 real peers, 400 s of paced tasks took 44 s through twelve wipes and a cut, where rounds took 50 (`scenarios/promises/tiles.toml`).

**A wrong guess.** At first 120 peers took 2.7 s, and a job beside a search took 7.5 or 16.6 s by luck. The suspect was a paused planner that moved, but pinning it changed nothing.
[A leaf knows only the gateways abroad](bugs/a-leaf-found-helpers-in-one-site.md), so its offers stayed at home.

### Real maps

Tiles, with `solve --threads 4`, in seconds and processor seconds. The old build is from before the other speed work of 0.4, so this shows only that nothing was lost.

| | Before | Now |
|---|---|---|
| `manhattan-demanding` | 6.5, 21.0 | 6.7, 19.7 |
| `hexcells-demanding` | 8.5, 29.6 | 8.4, 23.1 |
| `roads-demanding` | 9.5, 30.4 | 6.5, 17.9 |

Probing's windows, on 3 sites of 3 with shaped links. **All nine peers shared four busy cores, so this shows that the work is shared and survives deaths, and no speed-up.** Tiles on a real fleet were not timed.
`GRIDWISE_LOG=trace` has a line for each task and each map. Work is the sum of the tasks' times, and the critical path the sum of each map's longest. Waiting for a core counts in both.

| | Windows | Run | Work | Critical path | In the maps | The whole job |
|---|---|---|---|---|---|---|
| `pei-drops`, one thread | 81 | 81 | 2.5 s | 0.4 s | 2.5 s | |
| `pei-drops`, nine peers | 81 | 92 | 8.6 s | 1.1 s | 2.2 s | 10.2 s |
| `leipzig-drops`, and a helper is killed | 234 | 253 | 42 s | 1.9 s | 7.1 s | Not waited for |
| `leipzig-drops`, and the planner is killed in its largest map | 234 | 251 | 42 s | 2.1 s | | Not waited for |

The planner's presolve was rescued after 0.9 s. Its successor took 2.4 s to parse the file and come to the first map, which took 43 ms and ran nothing. Of the 103 windows of the next, 6 were still to do. The kernel was the same.

**Probing is no longer the long part.** After it one thread works on the kernel, and no task helped [at that time](dividing-the-lp.md). Then racers begin: on those four cores eight of them used 410 processor seconds beside the planner's 88,
and `leipzig-drops` was unproved after 150 s. On cores of their own they would cost only memory.

## Threads that fall idle

A presolve's threads and helpers were fixed when it began. In a batch of 40 jobs on 30 peers each got no helper, and kept none when the others had ended. Now both are set again at each beat
(`pool/means.rs`), and take hold when every piece has ended its step. Its pool's threads are offered to no other planner. Its gain on a real batch was not measured.

## What is left

- **The planner is one machine.** It cuts the windows, sends every task's own blocks and merges every output. 1 Gbit/s feeds about 25 threads with tasks of 500 KB and 100 ms. For more, windows must stay at their helpers between rounds, and only changes travel. A named block already stays, but no task is yet sent to the helper that has its blocks.
- **The constants are reasoned, not tuned**: a megabyte a second for going abroad, twice the usual time for a second copy, three tasks for a thread. A task that ends abroad is often run again at home.
- **Tiles still need the whole graph**, as one block, since the checker holds a window against it. Their 64 is the certificate's limit, and no longer the protocol's.
- **Whole drafts remain.** Racers and challengers [have gone since](standby.md), and a variant now [reuses outputs](reuse.md).
- `answers/model/` knows nothing of tasks, and no model checks rescue. The simulator catches three planted flaws: a name that omits an input, a batch that ends without an output, and a block that is used with a chunk missing.
