# How long will a proof take?

`gridwise estimate FILE` samples the search tree on one core (`crates/search/src/estimate/`). A probe is a depth-first
search that abandons subtrees at random, and counts one that it keeps with chance p as 1/p subtrees. That is unbiased,
as Knuth's estimator is. The chances are learnt so that a probe keeps about one node a depth, as in Chen's stratified
sampling. A probe never jumps, so its nodes start warm and cost what they cost in a real search.

## Strata

A node is also told apart by its gap to the cutoff, and kept with the chance of whichever stratum is rarer. That [pays](time-left.md#options) on
recorded trees. An earlier try, with a stratum for each *pair* of depth and gap (7d06581), only made probes longer: its typical error was a factor of 1.7, against 1.5.
The estimates below were made with depth alone.

## Estimates, and what happened

Each estimate is `gridwise estimate FILE --cost BEST_KNOWN --seed 1`, for 3 to 55 s, at commit 3b80ef1 on a loaded
machine. The proofs were not told the cost. Most ran at c485377, on [separate machines](runs/real-machines.md) or on
[900 peers](runs/full-scale.md); those marked * ran on one machine, at earlier commits except for cc9-2p.

| Instance | Estimated core-hours | Estimated nodes | Nodes of a proof | Result | The public table |
|---|---|---|---|---|---|
| `open` cc3-10u | 0.0001 | 1 | 125* | **125**, with a certificate | 124 to 125 |
| cc3-10p | 0.006 | 2,700 ± 26% | 27,105* | **12,770**, with a certificate | 12,712 to 12,772 |
| cc9-2p | 0.30 | 225,000 ± 21% | 300,549* | **17,199** | 16,923 to 17,199 |
| i640-314 | 2.3 | 810,000 ± 41% | 1,444,892 | **35,532**, verified | 35,332 to 35,532 |
| i640-315 | 3.3 | 1,140,000 ± 32% | 1,353,168 | **35,720**, verified | 35,513 to 35,720 |
| i640-312 | 3.3 | 1,130,000 ± 27% | 2,071,778 | **35,768**, verified | 35,510 to 35,768 |
| i640-311 | 12.5 | 4,200,000 ± 31% | 4,588,712 | **35,766**, verified | 35,605 to 35,766 |
| hc9u | 120,000 | 2.7 × 10¹² ± 56% | | Unproved: 285 to 292 after 150 s | 287 to 292 |
| `long` cc6-3u | 0.0003 | 195 ± 34% | 260* | 197 | the same |
| bip42u | 0.002 | 44,000 ± 15% | 58,253* | 236 | the same |
| bip42p | 0.003 | 48,000 ± 18% | 79,563* | 24,657 | the same |
| cc6-3p | 0.014 | 8,400 ± 38% | 14,866 | 20,270 | the same |
| i640-313 | 0.066 | 24,000 ± 48% | 56,151 | 35,535, in 0.11 core-hours | the same |
| hc8p | 0.079 | 9,700,000 ± 43% | 10,534,022 | 15,322 | the same |
| i640-343 | 0.13 | 14,000 ± 65% | 59,672 | 32,015 | the same |
| i640-345 | 0.21 | 25,000 ± 86% | 34,989 | 31,994 | the same |
| hc8u | 0.52 | 75,000,000 ± 44% | 69,395,654 | 148 | the same |
| i640-341 | 0.91 | 90,000 ± 91% | 105,724 | 32,042 | the same |

**Seven of the eight `open` instances are proved**, and cc3-10p's tree is 2 cheaper than the table's best. The table
dates from 2020, and others may have closed them since. "With a certificate" means that `gridwise check` accepted one
(cc3-10p's is 2.1 GB). "Verified" means proved again under `--verify`. [The records](../records/README.md) have what was proved since.

The four i640 instances together were estimated at 21.5 core-hours, and took 24.3. Of the 17 estimates that could be
tested, 13 are within a factor of 2 in nodes, and nearly all are **too low**, for two reasons. Subtree sizes are
heavy-tailed, so a short sample usually misses the largest. And a real search must first find the tree that the
estimate was given: cc3-10p spent over two thirds of its nodes doing so. So read hc9u's figure, 900 cores for six days, as a floor.
