# One transfer, and a store for outputs

## One transfer

**The problem.** Files and plans were pulled by `spread/download.rs`, and the blocks of tasks by a second transfer, with its own chunks, window and timeouts (`schedule/pool/tasks/blocks.rs`, last in 550fb3df).
The two knew nothing of each other, so each block in flight added half a megabyte to a slow link's queue.

A block is now a download with the need `Task`, which comes before a spare copy of the file. What only blocks had is now general: a chunk is passed on as soon as it has come, and a request may wait for it.
A block's sources are the peer that the planner names, and then the planner. It still enters a site once: `a_shared_block_enters_each_site_once` counts the same bytes as before. No gain in time was looked for.

## Outputs beyond a checkpoint

**The problem.** A checkpoint holds 31 MiB of the outputs since the last draft, because a stopped job's travels in one message. The rest died with their holders. Areas with certificates pass that limit first.

| | |
|---|---|
| A larger checkpoint | It is written whole every 5 s |
| Every output as a block | Two syncs for each, and probing has hundreds a second of a few bytes. A stopped job would need a new way to carry them |
| Segments of many outputs | A boot would have to read them all to learn their names |
| **Only those that do not fit, one file each** | Kept. A folder's listing is the index |

The planner and the gateway that would rescue it store them. A successor names its tasks to its site's gateways and to its own disk, and gets what they have. They go at the next draft, and when the job ends.
A block is sealed with its task's name, so a torn or misplaced one is only computed again. No record changed, so the disk's format did not.

In the simulator, two peers had made about 48 outputs of 2 MiB when both lost power and the planner its disk. Fewer than ten of the 60 tasks ran twice, where a checkpoint alone would have kept 15 outputs.

A job that is stopped and resumed still keeps [only the first 31 MiB](bugs/one-long-step-begins-again.md).

## The manifest, which is not built

The areas' planner holds the whole map, so a manifest would have had no user yet. This is the design that the measurements in [slow-links.md](slow-links.md) point to.

- The job's file stays one small blob, which names its pieces. So ids, marks and votes do not change.
- A **piece** is by place, and fixed at import. An area is by watershed, and moves. So an area's task names the pieces that it overlaps, and its own block holds only its members, prices and start. No edge's cost then crosses a slow link twice.
- A piece decodes alone: one range of the vertices, their edges and roles, and final costs. Names and geometry are in pieces of their own, which are sent last.
- A solution names each piece's parents, so a place that has not changed keeps its name.
- A keeper holds the file if it holds the manifest, and every block that it and the verdict name. `truth/job/holding.rs` is the one place that says so.
