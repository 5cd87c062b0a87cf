# A quarter's 40 real files

*[Slices](chain.md) have since replaced the rules by file size and the backups, and [one fair queue](fair-queue.md) orders the jobs.*

**The problem.** Batches had been timed as paced trees, whose files are one line and whose presolve is instant. A real quarter is
the opposite: 40 maps are 16 MB even when compressed, and presolve alone proves them. So `gridwise bench --together` was added, and
notes in a scratch build showed when each file was submitted, loaded, presolved and acknowledged.

The figures here are real and single runs, from a heavily loaded machine: 40 `fibre` files, 3x3 shaped peers, each held to one core.
They are about 42 s of work, so 5.3 s is the least that nine cores could take. [The benchmarks](runs/earlier-benchmarks.md) have
alternating runs from a quiet one.

| What the traces showed | Change |
|---|---|
| The client parsed and packed the files one after another, for 0.8 s before it sent the first | In parallel |
| A new job never waits, and presolve cannot stop. So each peer near the client ran three presolves on its one core, and left nothing for other sites to steal | A presolve keeps its core for 4 s, or less if the waiting file is smaller. The largest file goes first |
| Every keeper abroad lost patience with its gateway's backlog, and fetched for itself. A full link delivered 25 Mbit/s of new bytes | Patience starts again whenever a file that was ahead arrives |
| Both other sites fetched the same files in the same order from the first, and the link between them was idle | Each site has its own order, and fetches from the third what that already has |
| Smallest first starved the largest files until their submissions timed out | A file's place is its arrival plus a time for its size. The client keeps 8 MiB on its way, not 16 files |
| Each download found out for itself that its source was dead, 2 s at a time | One finds out for all, and in 0.4 s if there is another source at home |
| The presolves of a dead peer waited 5 s for their leases, with the fleet idle | The [roll call](idle-fleets.md) covers presolves. One that was only slow goes on as a backup, so a mistake loses nothing |

| Seconds | No faults | Four wiping kills |
|---|---|---|
| With only the change for dead sources | 10.1, 8.9, 10.0 | 13.4 |
| And the client, presolve's turn, the places and the roll call | 8.4, 7.6 | |
| And the links shared out | 6.3, 8.7 | 8.2 |
| And the largest first | 7.6 | 8.1, 6.8 |

The noise is as large as the last step, which we kept because every slow run ended with one large presolve that had begun late.
Dead sources were timed apart, on 40 paced jobs of 700 KB with five of twelve peers killed: 19.6, 23.7 and 22.9 s fell to 12.2, 11.8 and 13.1.

[Slices](chain.md) have since replaced the rules by file size, and the backups.

## A quarter of fine-grained maps

Twenty `country` maps and twenty of `cities` are 112 MB compressed, and round 2 took 100 s to accept them on 912 peers. No one cause explained that.

| Seen | Change |
|---|---|
| The client kept 8 MiB on its way, so the last job began when the last file had crossed | It uploads the whole quarter. Work starts in the first site while the copies cross, so the quarter takes the longer of the two and not their sum |
| Each site ordered the files by size times a factor of its own, so near the end both fetched the same large file from the first | Each file has one site that fetches it first. A site takes the others' share in the opposite order |
| A gateway sent every file to all its relays, and each relay to all its leaves, on the thread that also serves the slow links | Files flow down a binary tree of the ranks |
| Every peer parsed every file to verify the final verdict, which was 9 s of CPU each. After a cancellation the next job's plan waited behind that | Only gateways and polled keepers do. A plan is passed on before it is opened |
| A peer parsed every presolve in its queue, and kept thieves off meanwhile | It parses only the next |
| The first peer unpacked each file five times, and the others twice | Twice, and once |
| Once a search had every peer, nobody came to steal a new presolve. Simulated, 30 of 10 s each took 36 s on 60 peers | The peer hands them out: 16 s |
| Racers in other sites fetched the holder's whole tree at every beat | They sit in the holder's site |

Real processes on shaped links, on one quiet machine of 32 cores, one run each. The last two rows above came later.

| | Round 2 | Now |
|---|---|---|
| 60 peers: the last of 40 files is accepted, where one link needs 17 s | 62.1 s | 24.5 s |
| The median file | 33.8 s | 7.1 s |
| CPU spent parsing, by all peers | 651 s | 172 s |
| 90 peers, just after six large jobs were cancelled: 90% have work on a new search | 4.4 s | 0.3 s |
| 90 peers, while 64 MB cross: a solution reaches the peers that search with it | 76 ms | 58 ms |

**A wrong turn.** At first a queued presolve was kept from thieves only once its file was being parsed, which is decided a moment after thieves are served. So it hopped from one idle peer to the next
and never began. The fault test of a job that kills every peer found that.

Packing the columns of numbers apart [came later](packed-files.md).

## Left from the first quarter

**What did not help.**

- **Submitting the largest first**: 7.8 s against 8.4 while the link was the limit, and 7.1 against 6.3 afterwards. The peers choose the order
  anyway. The client keeps the order that it is given.
- **Hard jobs in the batch.** With 8 of the 40 from `branching`, the same kills took 19.3 s before and 17.3 s after. The fleet is then never
  idle, so a dead peer's queue waits for its lease, and large presolves begin late and share their cores with searches.

**A wrong measure.** At first the peers were not held to their cores. Three presolves on one peer then ran on three cores, and hid the second row.

zstd's level 1 packs these files 7% smaller than level 3, in a third of the time, and the figures above were taken with it.
It was taken back: a job's id hashes the packed file, so a retry at a peer of release 0.2 made a second job.
