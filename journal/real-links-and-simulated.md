# Why real peers send more than simulated ones

**The problem.** On `tessera-900-short` the busiest slow link [carried 1.6 Mbit/s, and the tail took 7 to 18 s](runs/waits-beside-release-0.3.md). The simulator said 0.79 and 2.2.

Each row is one run of that scenario with a smaller tree, before the changes below. The real ones shared four cores, and the 240 had assertions on.

| | Busiest link, Mbit/s | Tail, s | Spread at the 99th percentile, ms | Busy |
|---|---|---|---|---|
| 120 simulated | 0.61 | 2.0 | 52 | 0.96 |
| 120 real | 0.77 | 1.5 | 114 | 0.96 |
| 240 real | 0.89 | 13.0 | 1,047 | 0.74 |

So 240 peers on four cores show the long tail of 900 on 32, and 120 do not.

## What crosses

| Messages on the mean link, Mbit/s | 240 real | So many a second | 900 simulated |
|---|---|---|---|
| Ledgers | 0.26 | 3 | 0.29 |
| Canvasses | 0.09 | **151** | 0.02 |
| Solutions | 0.06 | 1 | 0.07 |
| Beats and probes | 0.05 | 71 | 0.12 |
| Polls | 0.05 | 29 | 0.02 |
| Stealing | 0.03 | 68 | 0.02 |

The busiest real link had 0.56 of messages, and 0.89 of frames. The rest is headers, acknowledgements and the hosts' own questions, which were not counted apart.

**Nearly half of the messages that cross are canvasses, about 16 for each peer, and the simulator has few of those.** By reading, they come from the operator's list of machines (`peer/src/http/peers.rs`), which is not simulated.
Every second a peer fetches a neighbour's whole list, if that differs. If it has any news, the peer hears a quorum and fetches it again. A new fleet of hundreds seems not to settle within the run.
**That is neither confirmed nor mended.** To try: a peer that has just had news rests in proportion to the list's length, and only the entries that differ are sent.

## The tail

One site ran short of work 14 s before the end, while the others were still busy, and only 3 to 13 gifts a second crossed. Requests for work rose from 200 to 4,400 a second, and all messages from 8,000 to 26,000.
We take it that this filled the four cores, so that work waited on its way. The last 5 s went to two rescues, after a death in the tail.

## What was changed (6a395479)

- Between large sites, three ledgers of four hold only the site's own news. An earlier trial [saved only a fifth](a-machine-for-each-job.md#the-tail-of-a-search), probably since the link's budget sent the smaller messages more often. These rest as long as a whole ledger would.
- A site of over 64 peers lists its members abroad at every third beat.

By arithmetic they save about 0.15 and 0.05 Mbit/s at 900 peers. **Neither gain was measured,** and together they cannot take 1.6 to the target of 0.7.
