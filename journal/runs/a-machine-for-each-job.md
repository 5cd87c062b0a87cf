# A machine for each job

**The questions.** Since [the last run](eight-core-machines.md) each job of a batch gets a machine of its own, files travel differently, and the slowest maps have new methods.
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
