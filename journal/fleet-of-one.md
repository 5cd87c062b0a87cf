# `solve` is a fleet of one peer

**Problem.** One machine had a driver of its own: a pool of threads, a contest with the challenger, a runner of tiles, a checkpoint and a way to build an answer.
Each did what the protocol does, a little differently, so every feature was written twice and the solver's tests never met the code that a fleet runs.
Gaps stopped a presolve on one machine and not on a fleet, and parts took turns on one machine only.

**Decision.** `protocol::Lone` is a whole `Peer` with one job, and `local::Run` gives it threads and a clock. The solver's tests and the search of a proof's gaps use it too.

| Choice | | Against |
|---|---|---|
| Keepers | None. The host reads the peer's own verdict | Founding them takes a quarter of a second, and they would vouch for nothing |
| The protocol's thread | None. A worker that reports takes a lock and runs the protocol | With a thread of its own, as a real peer has, every task would end in two context switches. That was not built |
| The disk | Writes are dropped. The host asks for a checkpoint, which is the fleet's snapshot with its plan | A peer's data directory would make every short solve write and sync, and still need the folders, the locks and the hash of the build |
| The beat | A second, as on a fleet | A shorter one would also shorten the time after which a silent worker is taken to be wedged |

The folders of `cli/saves` stay, since a fleet has nothing like them.

## What was slower at first

All three were the fleet's own costs, which nothing had been there to show.

| Seen | Cause | Cure |
|---|---|---|
| An empty node took 190 ns, not 75 | A worker read the clock three times a node, and looked into a channel at each call for the cutoff | One reading, a counter in front of the channel, and a ping from the peer in place of the worker's own timer |
| Searches of 3 s took up to 1 s longer on one thread | A challenger's turn of 0.25 s ended only at the next beat | The worker ends it |
| `i320-311` sometimes took 2,600 or 6,200 nodes, not 700 | After that turn the search woke on the challenger's thread, which had no cursor | A search gets the thread that has its cursor |

The fleet also lacked turns among parts. Now the part that has been searched least goes first, and a worker makes way for one that waits, at doubling intervals.

## Measured

Real, verified, the two binaries in turn on two cores of a busy machine, where repeats of one run differ by up to 30%. The old driver is 2266da9.

| | Old driver | Lone peer |
|---|---|---|
| `b01`, one thread, median of 200 | 6.6 ms | 6.9 ms |
| `b01`, 16 threads | 18 ms | 14 ms |
| 50 files of `pace`, one thread, geometric mean | 46 ms | 49 ms |
| 6 of `branching`, one thread, in all | 25.2 s | 26.6 s |
| 7 of `branching`, 16 threads, in all | 23.8 s | 22.8 s |
| 100,001 paced nodes of 0.1 ms, 16 threads | 0.68 s | 0.72 s |
| 2,000 paced tiles of 10 ms, 16 threads | 1.32 s | 1.36 s |
| An empty node | 78 ns | 123 ns |

Without a challenger the two expand exactly the same nodes on one thread. Sixteen real cores were not measured.

**The price.** The presolve runs tiles from one end and the other threads from the other, so a few are run twice where they meet. A plan that presolve makes as it is stopped is not saved, which the Steiner solver did only before its first tree.
Nodes reach the progress line once a second, not ten times. A plan may be no larger than a fleet's, 256 MiB. Of two rounded trees the cheaper
is told by the fleet's number of fixed length, so with more than 58 decimals dropped a later tree may be the dearer.
