# Fast bounds and a small ledger

Figures are from 900 real peer processes on one 32-core machine, on shaped links, with the paced synthetic tree
(`scenarios/tessera-900-short.toml`, one run each, same seed). The losers are in commit 8b1fefd.

## The overlay

Our first sketch, before any code, had SWIM for membership and a gossip mesh beside it. We needed a tree anyway, to merge a site's news
before it crosses, and its heartbeats can carry the roster. SWIM's random probes would also have opened a connection
between every two peers of a site. So there is one structure: two gateways, √n relays and leaves, all from a hash.
Each peer has two parents, so that a relay's death delays no solution. We did not build the SWIM side.

## Slow bound spread

| Solutions travel | Median | 99th percentile |
|---|---|---|
| With the ledger, pulled when a neighbour's cutoff is better | 2,166 ms | 3,170 ms |
| **Flooded at once on every link of the overlay** | 56 ms | 133 ms |

Light needs 30 ms. On the five-minute run the 99th percentile was then 171 ms, against a target of 100.

**Each solution passed each leaf three times**: down from both parents, and back up to the second. The echo was useless,
and the second copies got in the way of the first.

| Copies for a leaf, on the short run | Median | 90th percentile | Slowest of 60 | Seconds that the cores waited for their host |
|---|---|---|---|---|
| Two and the echo | 81 ms | 111 ms | 456 ms | 444 |
| One and the echo. A relay's death would cost seconds | 57 ms | 68 ms | 104 ms | 73 |
| **One, and a second 20 ms later** (0fd2a77) | 52 and 46 ms | 71 and 57 ms | 437 and 62 ms | 185 and 2 |

The last column muddies the comparison, and it explains what is left. At 1a08b2e the five-minute run gave 61, 62 and 167 ms
while the cores waited 19, 56 and 1,997 s. The slowest solutions are mostly those of the first seconds, when 900 peers are
all opening connections. We looked for single long stalls with a real-time probe on each core, and they did not line up with
the slow solutions: a busy host slows everything a little.

A solution that came before the plan used to be dropped until the next ledger. A peer now reports its cutoffs as soon as it
adopts a plan, and its parents answer with what it missed.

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

Since 08650df whole ledgers stop at the relays, and leaves get [excerpts](excerpts.md).
