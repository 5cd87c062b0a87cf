# A machine for each job

**The questions.** Since [the last run](eight-core-machines.md) files travel differently, and the slowest maps have new methods.
One machine of 32 cores cannot give 40 jobs eight cores each, so it leaves three things open.

1. What now decides the quarter's time: the upload, or which map?
2. Does Leipzig's curve, which is about 20 solves at once, take at most three times one solve?
3. How long do regions that nobody tuned to take on such a fleet, up to a million premises?

The smallest cluster for the first is again 42 machines. The others run on it side by side.

The method is that of the last run: eight EPYC cores each, three sites 60 ms and 50 Mbit/s apart, and a power cut about every 10 s on one of 33 machines. Times are from the start of `submit --wait`,
and every tree passed `check`. Machines' speeds can differ by a factor of two.

*East* and *south* are the 111,000 and 101,000 addresses of `utrechtreg` that lie outside the city. The roads are those of a region that the solver was tuned on, but these requests were new.

## At 2b95cb2e

| The quarter's seed | Acknowledged, s | 37 proved | All 40 | The last three |
|---|---|---|---|---|
| 90317, which was fresh | 8.7 | 11.7 | 25.6 | `aachen-reach100`, `aachen-reach200`, `drops-demanding` |
| 4211 | 7.7 | 11.4 | 20.4 | `optional-demanding`, `aachen-reach200`, `aachen-reach100` |

| Eleven regions at once | Seconds, or the gap at 75 |
|---|---|
| East: with tariffs, in metres, and with revenue but no exchange | 11.0, 10.5, 21.2 |
| South with eight exchanges: all served, and at half the revenue | 10.3, 12.6 |
| Leipzig: buildings' outlines, and a reach of 50 m | 13.1, 23.3 |
| With a reach: Utrecht at 50 m, east at 100, east at 30 with revenue, south at 30 | 0.6%, 0.3%, 0.6%, **2.9%** |

**The last was a step back.** Three threads had brought it to 0.003% in 90 s before the endgame was built. We first suspected the fleet, but `solve` stalled too. The endgame began once the cuts were hardly violated,
though the gap was 2% and each whole round still took a fifth off it. Its passes then gained 3% each, and it never handed back.

**Leipzig's curve took 109 s, where one solve took 14.4.** It had no exchange. Of 20 solves 16 ended within 47 s, and two were stopped at 100 s. Those two are near the price at which the city breaks even.
There two serial ascents take over 20 s, and the plan can still start in 3,238 places, so the LP has 13 million nonzeros. The client needed 3 s before the first solve and 5 after the last.

## At a2b56a41

The build above still lacked [the new placement](../a-machine-for-each-job.md). This one has it, with the mended endgame and more work on meshes. The same questions were put to a new cluster of the same size.
No peer logged a warning, and all runs of both builds agree on every optimum.

| The quarter's seed | Acknowledged, s | Half proved | 36 proved | All 40 | Over 15 s | MB between sites | GB sent |
|---|---|---|---|---|---|---|---|
| 90317 | 7.8 | 6.3 | 10.5 | **17.6** | `aachen-reach200`, `drops-demanding` | 148 | 2.5 |
| 4211 | 6.8 | 5.5 | 10.5 | **19.7** | `optional-demanding`, `aachen-reach100` | 148 | 2.6 |
| 90317 again | 7.2 | 5.3 | 8.6 | **18.9** | `drops-demanding`, `aachen-reach200` | 136 | 2.5 |

The meshes of both seeds had been looked at by then. The packed files are about 45 MB. The bytes are somewhat low, since a peer that restarts counts from zero.

| Eighteen regions at once | Seconds, or the gap at 70 |
|---|---|
| Prince Edward Island: drops, revenue, and a reach of 50 m | 4.7, 5.4, 10.3 |
| Leipzig: the same, and outlines | 23.7, 15.8, 19.6, 15.4 |
| Utrecht: the same three | 21.2, 15.2, **0.03%** |
| East: with tariffs, in metres, with no exchange | 11.3, 14.7, 17.8 |
| East: a reach of 100 m, and of 30 with revenue | **0.05%, 0.013%** |
| South: eight exchanges, half the revenue, a reach of 30 m | 10.8, 18.0, 57.7 |

The last was acknowledged after 21 s, so the upload is in some of these times. `leipzig-revenue` alone took 11.6 s. The two requests at 30 m had been used for tuning since the first run.

**Its curve took 42 s, or 3.6 times that.** With an exchange all 20 solves were proved in one round, and the last to end took 23 s. The variants differ only in a price, but each is uploaded whole, so they come to some 100 MB.

**A million premises** (`region.py`, fresh seed 5150, `drops`) were acknowledged after 19 s. The gap was 3.3% at 71 s, 0.46% at 99, **0.091% at 143**, and 0.079% at the limit of 180.

## What it says

- **Four maps decide the quarter,** and each on one machine: the two fine meshes, and Aachen with a long reach. On the same fleet one file's time differs by up to half between runs.
- **The upload no longer matters.** The slowest jobs start after 1.3 to 2.5 s.
- **A reach on 100,000 premises is still the open kind of request.** It gets within 0.05% in a minute.
- To send a variant as its difference from the original would take the curve's upload away.
