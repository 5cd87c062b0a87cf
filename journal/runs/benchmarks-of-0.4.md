# The benchmarks of 0.4

This is the summary that the manual had for 0.4 beside 0.3. [The benchmarks](../../docs/reference/benchmarks.md) have the present figures.

Release 0.3 and 0.4 (de9550d4) took turns on a 32-core EPYC virtual machine, three runs each, verified. A figure is the median, with the range in brackets. No cost or bound was wrong.
The journal has [every run, with its commit and command](release-0.4-beside-0.3.md), and [earlier figures](earlier-benchmarks.md).

## The main job

A quarter of 40 files is submitted at once. Twenty are `country` maps of 6,000 towns, on a fresh seed. Their generator is [not published](../README.md).
Twenty are `cities`: requests on real roads, with reach and revenue, on which the solver was tuned.

The fleet is 30 one-thread peers in three sites, 60 ms and 50 Mbit/s apart. Every 10 s one is killed and loses its disk. The limit is 60 s.
`scripts/bench quarter` plays such a job on invented maps.

| | 0.3 | 0.4 |
|---|---|---|
| Jobs proved in 60 s | 33 (33 to 34) | **40** in each run |
| Seconds for all 40 | unfinished | **48.6** (43.4 to 50.4) |
| Seconds for the 20th job | 19.1 (18.6 to 25.0) | 8.4 (7.9 to 9.2) |
| Work, in core-seconds | 1,793 (1,790 to 1,878) | 559 (508 to 576) |
| GB sent between peers | 8.49 (8.28 to 8.88) | 2.50 (2.37 to 2.51) |
| MiB at the largest peer | 2,420 (2,357 to 2,506) | 2,023 (1,966 to 2,044) |

## Regions

These are requests on the real roads of Prince Edward Island, Leipzig and Utrecht, on which the solver was tuned. Each ran on one thread, beside up to 30 other solves. A cell has the seconds to prove it, or the gap at 75 s.
0.3's figures are from [an earlier comparison](beside-release-0.3-with-the-endgame.md), on another such machine.

| Request | 0.3 | Peak MiB | 0.4 | Peak MiB |
|---|---|---|---|---|
| `pei-drops` | 34.0 (31.9 to 40.8) | 355 | 5.2 (5.2 to 5.4) | 243 |
| `pei-reach50` | 39.7 (39.5 to 40.4) | 574 | 12.3 (12.2 to 14.1) | 364 |
| `pei-revenue` | 9.4 (9.3 to 10.6) | 348 | 4.9 (4.9 to 5.9) | 254 |
| `leipzig-drops` | gap 0.43% (0.43 to 1.5) | 1,233 | 34.4 (34.2 to 40.3) | 606 |
| `leipzig-reach50` | gap 100% | 1,155 | 39.9 (37.1 to 46.1) | 918 |
| `leipzig-revenue` | gap 2.3% | 1,038 | 31.9 (31.6 to 37.3) | 605 |
| `utrecht-drops` | no tree | 1,319 | 25.3 (24.5 to 28.4) | 751 |
| `utrecht-reach50` | gap 100% | 2,050 | gap 0.15% | 1,817 |
| `utrecht-revenue` | gap 2.3% | 1,078 | 26.8 (25.5 to 30.8) | 736 |

## On separate machines

112 machines of eight cores were in three such sites, and a random one lost power about every 10 s. Times are of single runs, from the start of `submit` to the acknowledged optimum.
Such virtual machines' speeds can differ by a factor of two. The journal has [the method and each run](nine-hundred-cores.md).

| | Seconds |
|---|---|
| A quarter of new maps, and a known one | **16.7** and 15.7 |
| Their acknowledgements | 8.2 and 7.3 |
| Eight regional requests with no reach, of up to 143,000 premises | 7.2 to 19.8 |
| Six with a reach | 9.4, 21.4 and 47.7. Three were unproved after a minute, within 0.22% |
| Leipzig with revenue, and its curve with three plans | 11.2 and 27.4 |
| An invented region of 2.1 million premises, `unserved` | 39 |
| One of a million, with a subsidy | 108 |
| The same with drops, to a gap of 0.1% | 159 |

## Smaller files

Each ran on one thread, with a limit of 20 s. A mean is of seconds on the clock. It is geometric and shifted by 1 s, with an unproved run counted as the limit.
Only 0.4 ran beside the nine regions, which probably favours 0.3.
`gridwise bench TABLE.csv --suite NAME --time-limit 20` [repeats a row](../../crates/lab/README.md#the-benchmark).

| Suite | Files | 0.3: proved | Mean | 0.4: proved | Mean |
|---|---|---|---|---|---|
| `pace` | 201 | 201 | 0.110 (0.107 to 0.121) | 201 | 0.123 (0.119 to 0.136) |
| `fibre` | 49 | 49 | 1.21 (1.13 to 1.34) | 49 | 1.30 (1.26 to 1.47) |
| `branching` | 31 | 30 | 1.42 (1.27 to 1.45) | 30 | 1.33 (1.26 to 1.42) |
| `frontier` | 29 | 27 | 3.01 (2.90 to 3.35) | 28 | 2.75 (2.69 to 3.06) |
| `tariffs` | 30 | 28 | 1.62 (1.57 to 1.79) | 27 | 1.80 (1.71 to 1.87) |
| `streets` | 5 | 4 | 4.89 (4.79 to 5.19) | 5 | 4.27 (4.12 to 4.78) |

With a limit of 30 s, 0.4 proves all 30 `cities`, with a mean of 3.26 (3.10 to 3.67). The slowest takes 24.3 s (22.3 to 25.9).

## Waits under load

`scripts/bench mixed` has 20 users submit 400 files, beside 50 pollers and a death every 10 s. A search that cannot finish runs beside them on the 30 peers, and 91 to 92% of the live threads are busy.

| Seconds, at the 99th percentile | 32 cores, three runs | Target |
|---|---|---|
| A read | 0.09 (0.09 to 0.11) | 0.3 |
| A small job is acknowledged | 0.37 (0.34 to 0.38) | 0.5 |
| A small job is proved | 0.45 (0.43 to 0.52) | 1.5 |

In the simulator the last of a batch of small files starts on an idle fleet within 0.24 s. With 45 MB it starts 0.4 to 1.6 s after the last file came. The target is 0.3.

| `tessera-900-short` | [900 processes](waits-beside-release-0.3.md) on 32 cores, at e40093ea, three runs | Simulated once, with `every_node` | Target |
|---|---|---|---|
| The busiest slow link, Mbit/s | 1.56 to 1.75 | 0.79 | 0.7 |
| The median spread of a bound, ms | | 32 | 50 |
| The tail, s | 6.7 to 18.0 | 2.2 | 2 |

## The fleet on a search

These are of 0.3 or earlier, and have not been run since.

| Run | Result |
|---|---|
| [900 machines](nine-hundred-machines.md), at 0.3 | A paced tree of 13 million nodes took 47 s, where the ideal is 43 |
| [912 peers for 42 s](quarter-912.md#a-search-on-the-same-machines), with no faults and no tail | 90% were busy after 0.65 s. Against one core's rate the fleet was 96% efficient |
| [The long run](twenty-billion.md), at cc5add4 | 21 to 128 threads proved an invented graph, with four techniques switched off, in **36 billion nodes** and 2 hours 7 minutes, through 95 deaths and two partitions. No promise broke. Memory, ledgers and traffic stayed flat, and disks grew by 8 KiB for each side job |

## The misses

- On 30 one-thread peers the quarter waits for a few jobs, such as `drops-demanding`, at 41 to 49 s. On average only 8 to 9 threads are busy.
- Most of a region's work [stays on one machine](../dividing-the-lp.md), so more machines do little for it.
- The quarter's target is 15 s. On separate machines Aachen's long reaches take longer, and the fine meshes may.
- With no exchange, Leipzig's curve took 109 s, and two of its points were unproved.
- Utrecht with a reach is unproved at 75 s. Aachen with a reach of 100 or 200 m takes 20 to 26 s on one thread, and the target is 15.
- `pace`, `tariffs` and `fibre` are slower than in 0.3. `towers-600`, which 0.3 proves in 20 s, was not proved in these runs. `blocks-420` is open after 80 s.
- On 900 machines a better tree took 128 ms to reach 99% of them. The target is 100 ms.
- In the long run 35% of steals crossed sites, where the target is 3%. Its forecast of the time left was often wrong by a factor of three or more.
- On separate machines, 0.4 has not been timed through the loss of a site or of its busiest machine. No version has been run for 30 hours.

## The rivals, on one core

`scripts/rivals.py` ran each solver once on each map, on a busy machine, for up to 120 s. Gridwise was tuned on these maps, and the rivals have no groups with drops, so they get the nearest form that they read.
SCIP-Jack ran with SoPlex, and its published times with CPLEX are better. The journal has [the method and its flaws](rivals.md), and [the rivals on public suites](earlier-benchmarks.md#the-rivals-on-one-core).

| | 30 `cities` | Nine regions |
|---|---|---|
| Gridwise, verified | All proved, in 1.4 to 29 s | Eight proved |
| SCIP-Jack 2.0 | None of 28 proved. Our conversion was faulty on the other two | None. It aborts on six |
| pcst_fast, a heuristic | 5 to 20% too dear, and 13 to 346% with a reach, in under 1 s | 0.8 to 43% too dear on seven, in 1 to 6 s |
