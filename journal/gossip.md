# Fast bounds and a small ledger

Figures are from 900 real peer processes on one 32-core machine, on shaped links, with the paced synthetic tree
(`scenarios/tessera-900-short.toml`, one run each, same seed). The losers are in commit 8b1fefd.

## The overlay

The starting design had SWIM for membership and a gossip mesh beside it. We needed a tree anyway, to merge a site's news
before it crosses, and its heartbeats can carry the roster. SWIM's random probes would also have opened a connection
between every two peers of a site. So there is one structure: two gateways, √n relays and leaves, all from a hash.
Each peer has two parents, so that a relay's death delays no solution. We did not build the SWIM side.

## Slow bound spread

| Solutions travel | Median | 99th percentile |
|---|---|---|
| With the ledger, pulled when a neighbour's cutoff is better | 2,166 ms | 3,170 ms |
| **Flooded at once on every link of the overlay** | 56 ms | 133 ms |

Light needs 30 ms. On the five-minute run the median was 58 ms and the 99th percentile 171 ms, which **misses the
target of 100**. The slow solutions come at scattered times, not at deaths. 900 peers share 32 cores there, at 56%
load, on a virtual machine whose processors waited 467 s for the host in that run, and a solution must be scheduled
five times on its way. We believe that is the cause, but have not shown it on separate machines. The next step is
to stop sending leaves the whole ledger (below), which is most of what competes with a solution.

## Bloated completion records

The finished codes of 900 depth-first walks, with no network (simulated):

| Nodes expanded | Every closed leaf (counted, not stored) | Collapsed, as a list of codes | **Collapsed, as a trie** |
|---|---|---|---|
| 10 million | 5 million codes | 372 KB | 71 KB |
| 40 million | 20 million codes | 462 KB | 77 KB |
| 80 million | 40 million codes | 489 KB | 65 KB |

On the real five-minute run the largest ledger was 77 KiB, flat from the first minute to the last.

**Deltas buy almost nothing.** A collapsed ledger is little more than its workers' current paths, and every one of
those changes every second. So gateways exchange whole ledgers, and send them whole down the tree. That is also the
anti-entropy: there is no second mechanism for lost messages. Only the way up carries differences.

| Finished codes travel | Seconds | Busy | Repeated | Link, mean | Machine busy |
|---|---|---|---|---|---|
| **Merged on the way up, and for each site before they cross** | 60.5 | 0.95 | 0.015% | 0.87 Mbit/s | 61% |
| As each peer's own report, flooded unmerged once a beat | 140.8 | 0.53 | 16% | 2.73 Mbit/s | 94% |

The loser makes every peer merge 900 tries a second. That saturated the one machine, claims came late, live work was
rescued, and throughput missed promise 5. On separate machines it would lose by less: the link figure is the fair one.

## What is left

Every leaf decodes and merges the whole ledger and all claims every few seconds. In the simulator's profile that is
75% of the protocol's time, and it grows with the fleet's workers. Past about 2,000 workers, leaves should get only
their relay's slice often, and the whole seldom.
