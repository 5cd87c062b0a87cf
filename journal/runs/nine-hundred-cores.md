# Release 0.4 on 900 cores

**The questions.** The targets are set for 900 cores, and 0.4 had run on [336](a-machine-for-each-job.md). One machine of 32 cores cannot show these:

1. How long do a quarter, the nine regional requests and a million premises take on 112 machines of eight cores, while machines die?
2. What does the death of the busiest machine cost, and the loss of a site?
3. What do the other 103 machines buy over nine?

The cluster begins with nine machines for the third, and then grows.

The build is de9550d4, and the method is that of [the last run](a-machine-for-each-job.md). A random one of 103 machines lost power about every 10 s, and most of those were idle. Every tree passed `check`.

## The quarter

The new quarter has the fresh country seed 77213, and the three known cities with each tariff changed by up to a quarter.

| | Acknowledged, s | Half proved | All 40 | Over 15 s | MB between sites | GB sent |
|---|---|---|---|---|---|---|
| New | 8.2 | 5.0 | **16.7** | `aachen-reach100` | 122 | 6.3 |
| Known | 7.3 | 4.0 | **15.7** | `aachen-reach200` | 135 | 6.4 |
| The new one again, with no deaths | 7.1 | 4.5 | 13.0 | | | |

The third could reuse the first one's probing, so it is no measure of the target.

## Regions

| Seconds, or the gap after 60 | Nine machines, nine requests, no deaths | 112 machines, 13 requests |
|---|---|---|
| Prince Edward Island: drops, revenue, reach | 7.4, 8.6, 9.0 | 8.3, 7.2, 9.4 |
| Leipzig | 17.1, 17.4, 31.5 | 19.8, 11.2 when alone, 21.4 |
| Utrecht | 19.4, 18.2, **0.031%** | 17.5, 15.7, **0.029%** |
| South at half the revenue, and with a reach of 30 m | | 12.3, 47.7 |
| East with no exchange, a reach of 100 m, and of 30 with revenue | | 19.7, **0.043%, 0.21%** |

The last had been within 0.013% on 42 machines. We did not find out whether a death or the build made the difference.

**Leipzig's curve, with plans for 80, 90 and 95%, took 27.4 s, or 2.4 times one solve.** All its points were proved, and the plans are within 0.19, 0.07 and 0.05% of their bounds.

Three invented regions of the fresh seed 6021 were submitted together.

| | Acknowledged, s | Within 0.1% | Proved |
|---|---|---|---|
| 2.1 million premises, `unserved` | 29 | | 39 |
| A million, `subsidy` | 54 | 87 | 108 |
| A million, `drops` | 41 | 159 | 0.044% open at 189 |

## What it says

- **The other 103 machines buy a region nothing.** They let each job of a batch have a machine.
- **The second question is still open.** No death was aimed at a busy machine. A site lost power in the third quarter, but only as it ended.
