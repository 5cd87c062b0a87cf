# Who gets a new file first

**The problem.** The quarter's 45 MB of [packed files](packed-files.md) were acknowledged in 5 s on six shaped peers, in 9 s on 24, and in 17 to 22 s on 60, all on four cores.
A log showed the first peer feeding 13 others, and keepers abroad fetching beside their gateways.

## A timeline

`crates/sim/src/tests/uploading.rs` gives 40 files of those sizes to the last peer of a site. Parsing takes no time there, and no draft is made. Each figure is one seed.

| Peers | What a machine can send | Acknowledged, s | On every disk, s | Copies between sites | Copies from the first peer |
|---|---|---|---|---|---|
| 6 | No limit | 4.25 | 4.55 | 2.02 | |
| 60 | No limit | 4.35 | 4.55 | 2.06 | 2.2 |
| 60 | 200 Mbit/s | 6.5 | 6.9 | 2.09 | 2.6 |
| 60 | 150 Mbit/s | 9.9 | 10.3 | 2.09 | 2.7 |

**So the guess that the routes are wrong did not hold.** While machines are fast, size costs nothing, and each file crosses twice. The simulator had no limit on a machine, and now has one that tests may set.
Under it the busiest sender decides: three copies at 150 Mbit/s are over 7 s. The duplicates of the real run were probably timeouts on starved cores, and so an effect.

A region of 8 MB takes 1.6 s on 6, 60 or 111 fast machines, but 6.0 s on 60 at 150 Mbit/s, since each hop waits for the whole file.
A job that is placed abroad starts only when its file has crossed. So on 60 peers the last solver begins about when the last job is acknowledged.

## What was tried

Seconds until the acknowledgement, on 60 simulated peers. All are in the commit "Try seven ways to get a new file to its keepers sooner", each under its letter.

| | Mbit/s | The quarter | A region |
|---|---|---|---|
| As it was | 200 | 6.5 | 5.0 |
| G: the first peer offers a new file to each site's first gateway | 200 | 7.9 | 4.2 |
| G, and F: others wait for their feeder, and take nothing from below | 200 | 11.4 | 3.0 |
| G, F, and R: a solver reserves its file at its gateway | 200 | 11.5 | 3.0 |
| G, F, R, and T: the wait for a feeder grows with the file | 200 | 21.8 | 3.7 |
| As it was | 150 | 9.9 | 6.0 |
| T | 150 | 9.9 | 6.0, with two copies from the first peer for four |
| **H: a window of two chunks down the tree, and eight for first gateways and solvers** | 150 | **8.2** | **5.0** |
| H, and A: 20 chunks in flight abroad | 150 | 8.5 | 5.0 |
| H and G | 150 | 10.8 | 4.9 |
| H, R, and V: polled keepers reserve too, and fetch that file first | 150 | 8.9 | 5.0 |

Every short cut gives one machine more copies to send. That pays for one file and loses for a batch. Only H is kept: a sender serves each receiver in proportion to its window, so this is a priority that needs no message.
On 24 real peers that shared four cores, with files that need no parsing, it took 8.2 and 8.4 s to 7.4 and 8.2 s, which may be noise. Its cost is that a hop down the tree carries 64 KiB a round trip: 64 MB/s at 1 ms, but 13 at 5 ms.

## The second pass: from the command to the solver

On separate machines the quarter's last job began 4 s after the command, and a region's after 1 to 4.4 s. [Tapes of the presolves](who-gets-drafts.md#counting-by-kind) gave a timeline with real peers.
The client, the peers and the links shared **four cores of an overloaded machine**, in builds without LTO. Nothing here has been run on separate machines.

| Seconds from the command, on six peers | Before, three runs | After, four runs | After, on nine peers whose parsing is a sleep, but for the first |
|---|---|---|---|
| The first peer has checked all 40 | 9.4 to 12.3 | 4.0 to 6.4 | 4.9 |
| Nine solvers in ten have begun | 12.3 to 14.4 | 8.1 to 10.0 | 6.0 |
| All are acknowledged | 13.6 to 14.8 | **13.0 to 17.5** | 8.5 |
| Nine answers in ten are printed | 18.6 to 20.2 | 15.1 to 20.3 | 11.8 |
| From a proof to its line, the median | 1.4 to 2.1 | **2.2 to 4.5** | 0.17 |

So on shared cores the acknowledgement gained nothing. The links stood idle for seconds while five keepers parsed and the gateways verified trees. Jobs now end sooner, and so more of them wait for their files to cross.
Earlier runs of the last column's kind took 10.4 s on six peers and 11.6 on fifteen. Files of the same packed sizes that need no parsing are acknowledged in 6.0 s.

| One file, on three peers, one run each | Its solver begins, s | Acknowledged, s | The client's peak, MB | A keeper's peak, and afterwards, MB |
|---|---|---|---|---|
| `utrecht-reach50`, 95 MB | 4.9 to 2.0 | 6.6 to 3.6 | 501 to 164 | 561 and 459, to 572 and 367 |
| A million premises, 480 MB | 17.6 to 7.8 | 24.5 to 14.9 | 1,638 to 679 | 1,755 and 1,327, to 1,731 and 913 |

That million was acknowledged after 16.4 s through curl and 17.1 s through Python, which both send plain text. On seven peers of one site the two that only ran its tasks peaked at **128 MB**, and the keepers at 1.75 GB.

| Change | What it gained by itself |
|---|---|
| The first peer checks an upload on each core, and the client sends the largest first | The last check ended after 3.7 s for 9.1. The first ends 0.4 s later, since it is of the largest file |
| A packed file has pieces of a MiB, for all cores | On four, `utrecht-reach50` packs in 0.19 s for 0.57, and unpacks in 0.25 for 0.48. The quarter has 0.15% more bytes |
| A lone file of 16 MiB or more is checked only by the peer | One parse less in a row: 1 s for a region, and 4 s for a million |
| A peer keeps the text packed until its checker needs it | The keepers' 410 MB above. The solver's peer unpacks once more |
| Marks in place of binary searches, and lists that grow once | 10 to 15% of a parse. The rest of its profile is flat |
| A running job's file stays parsed while the cache has room | 222 to 236 parses for 250 to 309, where once on each peer is 240 |
| A chunk that completes nothing wakes no other layer | Not measured alone |
| A site first fetches the files of the jobs that it solves | Not measured alone |
| After a first gateway's death the second crosses before the rest do | Simulated on 111 peers: 2.6 and 3.6 copies for 3.0 and 3.9. Nothing on 42. Placement changed between those runs |
| One cache for files, plans and trees | One order of eviction for three, and 108 lines fewer. The library stays, since requests parse files that the protocol never holds |

`submit` still checks a whole batch before it sends any, and prints its JSON in the files' order. Release 0.3 promised both.

### Not kept, or not built

- **Passing chunks on before a file is whole.** The simulator bounds its gain: 8 MB are acknowledged in 1.55, 1.6 and 1.75 s on 9, 42 and 111 machines with no limit, and in 1.55, 1.7 and 2.3 s at 1 Gbit/s.
  On real machines a region was acknowledged 0.8 to 1.8 s after its job began, which is about its crossing alone. No solver waits for either.
- **More in flight abroad.** The earlier trial could not have worked, as the transport's lane also holds only eleven chunks. With 20 asked for and 14 in the lane, files that need no parsing took 5.4 and 5.7 s for 6.0.
  With 24 and 17 they took 6.0 and 6.1. That is not worth a longer queue in front of solutions.
- **Resuming a broken upload in the middle.** Only the dead peer had the first half. The client sends all of it to the next.

## Next

1. **Verify trees off the protocol's thread,** which also serves QUIC. A keeper spends about 1.5 s of a quarter there, and the links wait meanwhile.
2. Every keeper parses every file, for 6 to 8 core-seconds a quarter. On a shared machine that is most of what is not solving. It needs only the graph, which is a quarter of an imported file.
3. A first gateway's death in mid-batch costs 1.5 s, or 4.5 s and up to 1.6 more copies on 111 simulated peers.
4. One file crosses each link whole. Half over each, and swapped, would halve a lone region's acknowledgement.

## The longest jobs first

A quarter's last maps are those with groups or prizes, and they have a quarter of the largest file's bytes. So they left the client in the middle of the batch. A file with sites now counts eight times when it waits to be packed (`cli/batch.rs`),
and the client's checks take their small blocks from mimalloc. By the timeline that is worth about 0.3 s. It was not timed.

**It missed the two that matter.** `drops-demanding` and `optional-demanding` state their groups and prizes as plain terminals, and so were 25th and 31st. The client now asks the model, and goes by edges, since most of an imported file is its legend.
It also meets its peers while it checks. That takes three round trips to the farthest, and was not timed alone.

| Seconds until the first peer has checked it. Six peers and the client on four crowded cores, one run each | By bytes and stated sites | By edges and the model |
|---|---|---|
| The first upload begins | 1.4 | 0.8 |
| `drops-demanding` | 4.0 | 1.4 |
| `optional-demanding` | 5.9 | 1.7 |
| All are acknowledged | 8.8 | 7.0 |

The second run had a quieter machine, as its first row shows. On separate machines all checks end within about a second, so the gain there is less than that.

## The limit of an acknowledgement

A quarter packs to 47.5 MB, which two links of 50 Mbit/s carry in 3.8 s. Headers add about 7%, and two round trips follow. So it is 4.2 s after the first check ends.
Files of those sizes that need no parsing took 5.4 to 5.9 s on six shaped peers, of which 0.7 passed before the first was acknowledged. Nine in ten had been by 4.3 to 4.8 s.
Small files overtake large ones, so the last to cross has up to 4.4 MB, and takes 0.75 s on one link. That probably explains the rest. It was left, since [a quarter ends with its slowest solve](where-the-time-goes.md), seconds later.
