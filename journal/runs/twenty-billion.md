# 36 billion nodes in two hours

Real, at cc5add4, one run. That is before 0.3's last changes to the keepers and the solver. **A small fleet proved a graph in 36.2 billion nodes and 2 hours 7 minutes, verified, through 95 deaths and two partitions.
No promise broke.** The largest proof before it had 1.6 billion nodes.

## The graph was made to have cheap nodes

It is the 7-dimensional hypercube, whose 64 even corners are terminals. Every odd corner has a twin with the same neighbours, and eight have two. So there are 200 vertices and 952 edges.
An edge costs 100 or 101, at random. The optimum is 7,704.

**`cover-bound`, `flow-bound`, `dual-ascent` and `cut-lp` were switched off**, which leaves the star bound. This tests the fleet and says nothing of the solver. With every bound, seven threads had the same
cost and had not finished after 40 minutes and 0.7 billion nodes. So the optimum rests on this run's own verification.

| Candidate | Estimated nodes | Nodes a second on one core, verified |
|---|---|---|
| hc8p and hc8u, with only dual ascent | 0.1 to 3 billion | 1,400 to 3,900 |
| hc8p and hc8u, with the star bound | 6 to 550 million | 24,000 to 40,000 |
| The 7-cube with costs of 100 and 101 | 16 million | 70,000 |
| **The same with 72 twins** | **35 billion**, as the mean of 29 estimates from 17 to 98 | 90,000 |

Twins multiply the near ties, and hardly add to a node's cost.

## The run

Three sites were 60 ms and 50 Mbit/s apart, with an MTU of 1,500. The fleet began as 21 machines, each with one peer of two threads. We changed its size several times, from 21 to 128 threads on up to 30 machines,
so that the search would last two hours and still end. Six clients recorded throughout, with a side job every 5 s (seed 3218801716).

Over 40 of the deaths were power cuts. The rest were kills, which changed a peer's threads or removed its machine. Three more came just after the proof. Fourteen disks were wiped. Nine of those machines were destroyed,
and replaced about 25 minutes later. Meanwhile the clients made far fewer calls, since those to a destroyed machine hang. One site was cut off for two minutes, and another for one.

| | Measured | Target |
|---|---|---|
| `promises_broken` | none, in 244,000 answers and 1,530 side jobs | none |
| `busy_fraction` | 0.999 | at least 0.97 |
| `repeated_fraction` | 0.0007 | at most 0.002 |
| `recovery_seconds_max`, `throughput_recovery_seconds_max` | 8.6, 33 | at most 15 and 60 |
| `tail_seconds` | 0.4 | at most 15 |
| `cross_site_steal_fraction`, of 2,357 steals | **0.35** | at most 0.03 |
| `bound_spread_ms`, of three trees that were found while the job itself was spreading | **156** | at most 100 |

![Memory, disk, ledgers, traffic and threads](plots/twenty-billion.svg)

## What stayed flat

| | After 5 minutes | After 2 hours | The most |
|---|---|---|---|
| The median peer's resident memory, MiB | 53 | 62 | 85, when most peers had eight threads |
| The largest peer's | 339 | 356 | 426 |
| The largest ledger, KiB | 30 | 28 | 59 |
| Sent between all sites, over two minutes, Mbit/s | 3.4 | 3.2 | 4.2 |
| A peer's disk, MiB | 0.7 | **12.1** | 12.1 |

- **The disk grows** steadily, by 8 KiB for each side job, since nobody [forgot](../../docs/operating/fleet.md) the ended ones. It did not follow the search's pace, which varied sixfold.
- Memory is flattered by the deaths, since few peers lived an hour. One that lived from the 5th minute to the 30th grew by about 5 MiB. A few peers took 100 to 300 MiB more in one step, and then grew no faster than the rest. We did not trace that step.

## The forecasts misled us

`gridwise estimate` was right: 35 billion against 36.2. The running job's own [forecast](../time-left.md) was not. The middle of its range implied totals from 18 to over 100 billion nodes, and it could jump thirtyfold between
two reads and stay there for minutes. Its share done read 56% when 32% of the nodes were done, and 75% at 44%.
The likely cause is that the survey stops at 400 probes, which is too few for a tree of which 10,000 probes still err by a quarter. That was not tested.
