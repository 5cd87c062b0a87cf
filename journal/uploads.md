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

## Next

1. **Pass chunks on before a file is whole.** It is the one way to save hops that adds no copy. A file's digest is BLAKE3, whose subtrees are whole chunks. A feeder should offer a file once it has begun, or its children's windows fill with requests that it cannot answer.
2. **Drafts still go to every peer, uncompressed.** They are likely most of the 700 MB that cross in a quarter with deaths. Leaves could decline them (`Plans::declined`), if one that takes a presolve over then waits for the last.
3. **Parse once.** The client, the first peer, the solver and each peer that checks a tree still parse. The library keeps 256 MiB of parsed files, far less than a quarter's, so the first peer parses again for the edges. It checks only three uploads at once, whatever its cores.
4. A gateway should fetch first the files of the jobs that its own site solves. Now a byte of the job's id picks the site that goes first.
5. One cache in place of `cache`, `shelf`, `trees`, `spares` and the library.
