# One transfer, a store for outputs, and a file in pieces

## One transfer

**The problem.** Files and plans were pulled by `spread/download/`, and the blocks of tasks by a second transfer, with its own chunks, window and timeouts (`schedule/pool/tasks/blocks.rs`, last in 550fb3df).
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

## A large job's file

**The problem.** A file was one blob. Each peer gathered its chunks in memory, joined and copied them, and hashed the whole on the protocol's thread: three times its size, which is 1.2 GB for ten million premises.
It was read whole again to serve one chunk, at each boot, and by the scrub. A restart began the transfer again, and a variant sent everything.

| | |
|---|---|
| The job's file is a manifest, and its blocks are shared between jobs on the disk | Our first design. Every rule that says "the disk holds the file" would change: votes, looks, read-backs, the scrub, `may-wipe`, `forget`, exports. Shared blocks also need counting, which an old or torn disk gets wrong |
| Cut at the blocks of [the instance's own format](../docs/reference/pieces.md) | The protocol would know a format, and a packed text would gain nothing |
| Cut at fixed offsets | One more road moves every later piece |
| **Cut by content (FastCDC) for the transfer only, and join the pieces into the same one file** | Kept. Nothing that is stored or acknowledged has changed, so no format has a new number |

The manifest is a hint. It is made whenever the file is checked, and is never stored. A piece is written as it comes, and the join checks each piece and the whole, so a wrong manifest or a rotten piece costs a fetch.
A piece that another job's file on the same disk has is not fetched. That also makes a resumed job's file, which every peer used to read into memory to copy.

The cost is that each byte is written twice, a disk needs twice the file's size for a moment, and a variant takes its whole size on every disk. A peer with a full disk can no longer plan a large job from memory.

Simulated, with a file of 16 MiB (`sim/src/tests/large_files.rs`). The figures are the tests' limits.

| | Files' worth between sites |
|---|---|
| To 18 disks in three sites, of which two machines ever hold it in memory | Under 2.1 |
| A variant with 13 more bytes in the middle, to two other sites | Under 0.15 |
| A resumed job | None |
| One transfer, with a restart of either end after a third | Under 1.15 |

On nine real peers a million premises, 38.5 MB, were acknowledged 7.7 s after their check. The link needs 6.2.

**What the simulator found.** A proved job is buried as soon as its turn leaves nothing to wait for. A piece that was read for another peer in that same turn was forgotten with it, and read again without end. Three seeds of 1,600 showed it.
A test then showed that every restarted peer parsed the file, since its disk might have held a search.

**Not built.**

- The legend is last in the file, and so travels last. But nothing starts on the pieces before it, and an acknowledgement needs them all. Ten million premises are 391 MB, so 32 s [on two links](feeding-a-fleet.md#the-file-over-two-links).
- A client still uploads the whole of a variant. [A broken upload goes on](feeding-a-fleet.md#a-clients-upload-and-download) by its offset.
- A task still carries its own part of the graph, where it could [name pieces](no-planner.md).
