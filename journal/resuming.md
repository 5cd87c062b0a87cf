# Resuming a stopped job

`cancel`, a time limit and a failure each deleted the job's plan and ledgers on every peer. A limit that was a minute
too short cost the whole run. The progress has to stay, through restarts and wipes, without holding memory or making
traffic, and ended jobs must still stay ended (rule 7).

## What carries on

| Option | |
|---|---|
| The same id runs again | A client that has read `cancelled` then reads `running`. Not built |
| One job inside, with a count of runs in its verdict and an id for each run | Nothing is copied. But the order of verdicts must then cover how every earlier run ended, and all code that takes an end for good must learn otherwise. Not built |
| A new job with a fresh ticket | Two who resume at once make two jobs, unless the keepers agree on one, which is consensus. Not built |
| **A new job whose id is derived from the stopped one's** | Chosen |

The id is a hash of the first job's id and a count, so two peers that cannot hear each other make the same job. The
new limits are left out of it. Two racing requests with different limits therefore leave peers with different specs,
and the job stops at the tighter at worst, which costs one more `resume`.

The successor has the same keepers, and a peer gives it the stopped job's tree before it can vote. Any quorum that
reads the successor meets the one that acknowledged that tree, so it needs no floor of its own.

## What is kept

When a job stops, no peer has all of its progress: each worker is up to a beat ahead of its peer, each peer of its
gateway, and a site that was cut off may be hours ahead.

| Option | |
|---|---|
| Keep the search open, and gossip | Memory and traffic for ever |
| The largest ledger wins | Drops the smaller side of a partition |
| **Merge on disk** | Chosen. A job's summary carries a fingerprint, and neighbours that differ merge their copies |

The merge needs no instance, so a job that failed because it cannot be loaded is not loaded again. The fingerprint is
not a hash of the bytes: two tries that have merged each other still differ in their counts of nodes, and in the order
of rival splits, so their owners would exchange them for ever.

A successor gets a copy, and the stopped job keeps its own until the last of the line is proved or forgotten. Moving
it would need each peer to know that the successor's copy is synced, and would save one plan a resumption.

Proof fragments can take terabytes, so they are not copied, as in a running job. The collector lists those of the
whole line.

## Measured

Three real one-thread peers, stopped by a time limit, each wiped in turn, all killed at once, and then resumed.
"Expanded" is counted in the workers' traces.

| Job | Expanded before | Expanded after | The final tree |
|---|---|---|---|
| Synthetic, paced | 32,042 | 27,959 | 60,001 |
| `hc7p` | 132,947 | 259,768 | 392,715 |
| `hc7p`, never stopped | | | 396,499 |

No node was expanded twice. The stopped jobs' answers said 28,016 and 75,800 nodes, which is all that the gateway that
stopped them had heard of. Keeping only that ledger would have lost 13% and 43% of these short runs.
