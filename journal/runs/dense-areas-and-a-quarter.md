# Dense areas and a quarter, before and after fusion

**Dense areas are proved about twice as soon. No gain is shown for the quarter,** whose ranges overlap.

An idle machine with 32 EPYC cores ran 898ca383 and f79cf61a in turn, three times each, with no link-time optimisation. The earlier build made the files. Its third run waited for the host's processors.
Times are seconds to a verified proof, in the order of the runs. A dash means that the limit came first, with a gap of at most 0.002%.

| | 898ca383 | f79cf61a |
|---|---|---|
| A quarter | 49.8, 41.8, 38.8 | 33.1, 46.7, 38.2 |
| Its processor seconds | 710, 573, 610 | 514, 647, 526 |
| Its largest peer, in MiB | 2,047, 1,907, 2,192 | 2,369, 2,305, 2,185 |
| An area of 18,000 premises | 13.5, 11.0, 18.1 | 5.6, 5.6, 6.3 |
| The same with prizes on junctions | –, 15.3, 15.9 | 5.2, 6.0, 6.3 |
| An area of 31,000 | 11.0, 14.6, – | 6.4, 8.9, 8.3 |
| 100,000 premises, all served | –, –, – | –, 14.6, 12.2 |
| With revenues | –, –, – | 11.2, 8.5, 12.4 |
| With a reach | 12.3, 11.3, 14.4 | 10.4, 10.1, 8.7 |
| With ducts | 14.1, 13.7, – | 9.0, 8.4, 8.1 |
| All served, to a gap of 5% | 3.3, 3.4, 4.1 | 2.8, 2.8, 2.6 |

- **The quarter** is 20 invented maps from a fresh seed and 20 requests on real cities, with tariffs changed by up to a quarter. It ran on 30 one-thread peers with shaped links, of which one was wiped every 10 s. All six runs proved all 40, at the same costs.
- **The areas** had been used for tuning. Three ran at once, on ten threads each, for up to 20 s.
- **The 100,000 premises** are from a fresh seed, and had 32 threads and up to 15 s.
