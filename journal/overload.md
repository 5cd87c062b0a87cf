# When the protocol feeds on itself

900 peers on one 32-core machine have 35 ms of processor a second each. That is unfair to the protocol, and it found
loops that a real fleet would meet in its worst hour. All runs are real processes with the paced tree.

Four of the cures below [have since been removed](rescue.md#fitted-to-one-machine): the extra lease, and the leaves' late writes, turns at
large files and doing without them.

**How we knew.** A quarter's 40 jobs at 900 peers repeated 15 to 46% of their nodes, and a job of one second took
24 to 64 s. A batch of 40 on 180 peers, on virtual time, repeated nothing. So the logic was right and the cost was not: load made
beats late, late beats made peers take over and rescue, and that made load.

| Cause | Change |
|---|---|
| Each job made about 25 summaries a peer, each with its whole spec | Summaries are batched, carry the spec once, and are not echoed upwards. Six times fewer messages (simulated) |
| Each new job sent every idle peer hunting again | Lifelines are told of a burst once. Three times fewer requests (simulated) |
| A beat could wait behind seconds of other messages | Any message is a sign of life |
| A peer that lost sight of its site made itself gateway and rescued everything, 7,000 leaves at once | It doubts itself for 25 s, and rescued subtrees are broken up one level at a time |
| The trace was appended on the protocol's thread, which blocked while the disk synced | It has its own thread |
| 900 peers each checkpointed 40 ledgers every 5 s | A leaf checkpoints 20 times less often |
| A poll resent its verdict to slow keepers every 400 ms, from six gateways | Three gateways, every 2.5 s |
| Late claims of live peers were rescued | A holder that is still heard from gets one more lease |

**A wrong guess.** We took the first two rows for the cause, and after fixing them the run was *worse* (46% repeated).
The next profile showed the disk threads at 14% of the machine. Taking the disk out of the protocol's way brought it to
18%, and the easy job to 7 s. The last two rows came after that; the final figures are in
[the benchmarks](runs/earlier-benchmarks.md).

## A loop on the slow link

The batch still repeated 7% of its nodes, and counting messages by kind showed why. A peer that lacks the latest solution gets it
from each keeper in a vote, and a slow poll resends it to each keeper. Both shared a lane with solutions, so late solutions made
solutions later. In the first 20 s that was 3.6 MB/s between sites. An outside check met the same collapse on 200 ms links with
1% loss, where it lasted for minutes.

- A poll crosses once for each site, not once for each keeper, and whole verdicts go in the last lane (9bbec9a).
- [A lane drops what has waited 3 s](transport.md) (e63c35b).
- Leaves put off, for up to 20 s, writes that nobody waits for (0fd2a77).

| `tessera-900-batch`, one run each | Polls and votes between sites, first 20 s | Repeated | Recovery |
|---|---|---|---|
| With only the leaves' late writes | 3.6 MB/s | 6.8% | 27 s |
| With all three | 0.6 MB/s | not recorded | 29 s |
| At 1a08b2e, whose trees had fixed optima and improved early | 1.4 MB/s | 0.6% | 13.5 s |

The workload changed for the last row, so it does not say how much each change bought. On the lossy links, with the same seed,
the run fell from 183 s to 65 s, and repeated work from 34% to 3%.

**Still a miss.** While 40 jobs start, their solutions, summaries and files are more than the one machine carries. A leaf is now sent at once only
the solutions of jobs that it is searching (f3f2684), so the spread that matters is among those peers. By the time of the solution, in one run at 75e66d4:

| Seconds into the run | The machine's load | Solutions | Spread: median, and 9 in 10, in ms |
|---|---|---|---|
| 5 to 10 | 97% | 213 | 191, 6,191 |
| 20 to 25 | 90% | 78 | 1,159, 7,182 |
| 45 to 60 | 80% | 117 | 54, 316 |
| 60 to 100 | 75% | 134 | 46, 137 |
| After 150 | 74% | 38 | 44, 53 |

That run repeated 5.1% of its nodes, and its slowest recovery took 26 s. It had [dear handshakes](#dear-handshakes).

## A 20 MB file

It crosses each slow link once, and does no harm there. What hurts is afterwards: 900 copies are 18 GB through one machine's
network stack and onto its one disk. `tessera-900-bulk`, one run each:

| Busy leaves fetch | Seconds | Busy | Repeated | The other job's spread: median, slowest of 60 |
|---|---|---|---|---|
| All together, slowly (b1026c9). They all finish, check and store it at once | 118 | 0.59 | 13% | 0.4 s, 15 s |
| In turn at full speed, over 76 s (0fd2a77) | 72 | 0.82 | 0.5% | 80 ms, 2.0 s |
| And relays take turns too (34f9b0e) | 83 | 0.72 | 1.1% | 60 ms, 169 ms |
| **In turn, over 160 s** (1a08b2e) | 67 | 0.88 | 0.001% | 54 ms, 113 ms |
| And a peer stays with a poor job when its subtree ends (ee30a2c) | 62 | 0.94 | 0 | 54 ms, 206 ms |

The last row took the batch from 222 to 227 s, and its tail from 8.5 to 12 s, so it was removed. Files of up to 4 MiB are
fetched at once, and so is any file when a peer has no job that it can search. The long turns suit one machine: on separate
ones they only delay a large job's share of a busy fleet, by a minute or so. With other work on the machine, the third row collapsed like the first.

**The large job's own solution** takes 10 to 20 s to reach 99% of the peers, because most do not have its file yet, and so neither search it nor
can check the solution. That is what `bound_spread_ms` shows for this scenario. The way out is for leaves to search from the plan alone.

**Without the turns it collapses again on one machine.** At 75e66d4 it took 117 s, repeated 32%, and the other job's solutions took up to 1.8 s. It has not been
run on separate machines, where the 18 GB would not share one disk and one network stack.

## Dear handshakes

Thieves ask random victims, so an idle fleet makes thousands of connections in a job's first seconds. When machines got certificates of their own, the
library's default curve for them was P-384, whose signatures took over a third of all processor time in a profile of 180 peers. At 900 peers
the machine was full for five seconds, and `tessera-900` [missed its figures](runs/earlier-benchmarks.md#900-peers-on-one-machine). Keys are now P-256 (fc8232a).
The same default had [caught us before](stealing.md#wrong-guesses), in the key exchange.

## A long history and an empty disk

A peer with an empty disk wants the file of every old job at once, and each event walked and sorted all its downloads. On virtual
time that cost nothing, so no seed showed it. Now at most 128 downloads are active, and mere copies wait outside that list.

| Old jobs | Seconds of computing to refill one peer of three, before | After |
|---|---|---|
| 1,000 | 0.37 | 0.20 |
| 4,000 | 7.5 | 1.0 |
| 16,000 | not run | 6.4 |

These are single runs of the simulator's test build, on a loaded machine.

## Traces that fell silent

Each batch at 900 peers named two or three peers whose traces stopped "with no logged fault". They had been killed. The lab logged a kill
only once the process had gone, which took seconds while the one disk was stalled by the opening writes. Since 59b4683 it logs a kill at the signal.
`tessera-900-batch` at 75e66d4, with its 45 deaths and the machine as overloaded as ever, named no such peer.
