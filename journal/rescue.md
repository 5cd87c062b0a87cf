# One rule for orphans

**Problem.** Lost work came back in five ways, each added after some run had gone badly, and nobody knew which were still needed:

1. a [lease](claims.md) ran out, and the gateways took turns;
2. an idle first gateway waited only 2.5 s for its own site, while a holder that still [looked alive](overload.md) got a second lease;
3. a [roll call](idle-fleets.md) voided the leases that were not renewed at once;
4. a silent site's work went to a [reserve](silent-sites.md), and was searched last;
5. a presolve was [backed up](idle-fleets.md#backups-of-presolve) in each site.

## Each one switched off

Simulated, at 76f5c27, with three sites. Mean seconds to the end of the job, and in brackets the worst.

| Peers, work and faults | Seeds | All five | Without 2 | Without 3 | Without 4 | Without 5 |
|---|---|---|---|---|---|---|
| 9, 1 s, two deaths | 300 | 2.60 (7.7) | 2.60 (7.7) | **6.74** (10.0) | 2.60 | 2.60 |
| 9, 7 s in nodes of 1 s, two deaths | 100 | 18.8 (24.2) | 18.8 (24.2) | 19.8 | 18.8 | 18.9 |
| 9, 10 s, four deaths | 60 | 15.9 (19.7) | 16.0 (19.7) | **17.3** | 15.9 | 15.9 |
| 9, 60 s, a site cut off for 25 s | 12 | 61.4 (64.2) | 61.4 (64.2) | 62.9 | **64.5** (69.6) | 61.4 |
| 9, a presolve of 8 s, a death | 40 | 16.5 (19.4) | 16.5 (19.4) | 16.5 | 16.5 | **19.5** (26.9) |
| 90, 11 s, three deaths and two waves | 16 | 18.3 (21.5) | 17.8 (19.9) | 19.5 | 18.3 | 18.2 |
| 90, 11 s, a site lost | 6 | 21.2 (24.0) | 21.2 (24.0) | 21.6 | 20.0 | 21.2 |

The second buys nothing. The roll call, which came later, acts sooner than the short wait, and the long wait only delayed. On 60 more seeds of
90 peers in waves the job took 17.2 s with it and 16.7 s without, each give or take 0.2, and 1.3% was repeated either way.

**Decision.** One rule finds orphans: *work under no lease that stands is rescued*. A lease stands until it runs out or misses a roll call,
and is the same length for everyone. Folding further lost. Leases alone take short jobs 2.6 times as long. The reserve
stays, and is not a way of finding orphans: it orders what was rescued.

## Fitted to one machine

Several rules came from running [900 peers on 32 cores](overload.md) and one disk. The simulator gives each peer a machine of its own.

| Rule | On separate machines | |
|---|---|---|
| A second lease for a holder that looks alive | See above | Removed |
| Busy leaves take turns at a large file, over 160 s for 20 MB | Such a job, beside another on 24 peers, took 45.0 s with turns and 37.9 s without (8 trees) | Removed |
| Leaves do without an ended job's large file | It spared only those whose turn had not come, and needed a leaf to lie in its catalog | Removed |
| Leaves put off writes for up to 20 s | It gains nothing, and leaves a new job on fewer disks | Removed |
| A leaf's second copy of a solution comes 20 ms late | Unknown. Real runs of `tessera-900` [needed it](gossip.md) | Kept |
| Leaves checkpoint 20 times less often | It costs only work after a blackout that also takes every relay's disk | Kept |
| A peer that loses sight of most of its site rescues nothing for 25 s | Any overloaded fleet can meet that loop | Kept |

The simulator charges nothing for a processor, a shared disk or bandwidth within a site, so it cannot speak against the last three, and
real runs spoke for them. All seven are in 76f5c27.

| `scenarios/deaths-900.toml`, three seeds | Before | After |
|---|---|---|
| Seconds | 105.5, 107.2, 105.4 | 105.8, 106.4, 105.9 |
| Busy | 0.953, 0.938, 0.955 | 0.951, 0.946, 0.951 |
| Repeated | 0.016, 0.015, 0.015% | 0.017, 0.018, 0.016% |
| Slowest recovery, s | 6.2, 6.0, 6.0 | 6.2, 6.2, 6.3 |
| Tail, s | 6.5, 6.2, 4.4 | 6.8, 5.4, 6.9 |
| Slow link, Mbit/s | 0.54, 0.53, 0.55 | 0.54, 0.53, 0.54 |

The figures after were taken with the rules switched off. With the code removed (a2de2d6), the two seeds that were run again gave the same.
15,000 random seeds then broke no promise, nor did one run each of `large-sites` and `leaves-disks` on 40 and 60 real peers.

**Not measured:** 900 real processes. Expect `tessera-900-bulk` on one machine to collapse as it did before the turns.
