# Release 0.4 beside 0.3

Release 0.3 (0abf8cb8) and de9550d4 took turns on a fresh 32-core EPYC virtual machine that lists no AVX-512, three runs each, 0.3 first and with no warm-up.
The method is that of [the last comparison](beside-release-0.3-with-the-endgame.md), whose medians for a2b56a41 are the column "Before". 0.3 imported all the roads, and the newer `gridwise bench` drove both builds.

Every cell has runs 1, 2 and 3. The cores waited for the host 10, 6 and 96 s in 0.3's runs, and 9, 65 and 27 s in the others.
Every regional tree passed `check`, and `bench` found no answer wrong. No cost or bound contradicted a known one, or that of another run.

## One thread

The solver was tuned on all these files. A peak is the largest of three. To save time, 0.3 did not run the regions again.

```sh
/usr/bin/time gridwise solve FILE --threads 1 --time-limit 75 --json >answer.json; gridwise check FILE answer.json
gridwise bench reference.csv --suite pace,fibre,branching,frontier,tariffs,streets --binary BUILD --parallel 22 --time-limit 20 --json
gridwise bench cities.csv --parallel 22 --time-limit 30 --json
```

| Request | de9550d4: seconds, or gap at 75 s | Peak MiB | Before |
|---|---|---|---|
| `pei-drops` | 5.4, 5.2, 5.2 | 243 | 4.6 |
| `pei-reach50` | 12.3, 12.2, 14.1 | 364 | 12.7 |
| `pei-revenue` | 4.9, 4.9, 5.9 | 254 | 4.9 |
| `leipzig-drops` | 34.4, 34.2, 40.3 | 606 | 34.3 |
| `leipzig-reach50` | 39.9, 37.1, 46.1 | 918 | 36.2 |
| `leipzig-revenue` | 31.9, 31.6, 37.3 | 605 | 33.5 |
| `utrecht-drops` | 25.3, 24.5, 28.4 | 751 | 23.6 |
| `utrecht-reach50` | 0.15% in each | 1,817 | 0.15% |
| `utrecht-revenue` | 26.8, 25.5, 30.8 | 736 | 28.6 |

The unproved tree of `utrecht-reach50` costs 27,707,166.43, which is 593.73 more than before.

A mean is geometric and shifted by 1 s, with an unproved run counted as the limit.

| Suite | 0.3: proved | Mean | de9550d4: proved | Mean | Change of the median | Before |
|---|---|---|---|---|---|---|
| `pace`, 201 | all | 0.121, 0.107, 0.110 | all | 0.123, 0.119, 0.136 | **+12%** | +9% |
| `fibre`, 49 | all | 1.335, 1.132, 1.207 | all | 1.296, 1.258, 1.472 | **+7%** | -4% |
| `branching`, 31 | 30 | 1.445, 1.266, 1.418 | 30 | 1.328, 1.261, 1.424 | -6% | +1% |
| `frontier`, 29 | 27 | 3.352, 2.902, 3.005 | 28 | 2.745, 2.691, 3.063 | -9% | -12% |
| `tariffs`, 30 | 28 | 1.790, 1.568, 1.623 | **27** | 1.799, 1.712, 1.874 | **+11%** | +5% |
| `streets`, 5 | 4 | 5.192, 4.892, 4.789 | all | 4.270, 4.116, 4.775 | -13% | -17% |
| `cities`, 30 | not run | | all | 3.257, 3.103, 3.673 | | |

**The loads were unequal:** the newer build ran these suites beside nine regions, and 0.3 did not. That probably favours 0.3, whose medians under the full load were up to 12% higher last time.
The ranges overlap in every suite but `streets`.
`i640-211` and `i640-334` are proved again. In every run the newer build still loses `towers-600`, and gains `rt05` and `cg-reach200`. Neither proves `hc7p`, `i640-342`, `blocks-420` or `towers-750`.

The slowest cities were `aachen-reach100`, at 24.3, 22.3 and 25.9 s, and `aachen-reach200`, at 20.6, 19.6 and 22.7 s.

## The quarter

Twenty `country` maps of the fresh seed 8861, and twenty `cities`. "Before" had another seed. The first row counts the jobs whose bounds met, by their own time.

```sh
gridwise bench quarter.csv --binary BUILD --local-fleet 3x10 --shaped --together --kills 100 --kill-every 10 --wipe --time-limit 60 --json
```

| Seconds, or the gap at 60 s | 0.3 | de9550d4 | Before |
|---|---|---|---|
| Jobs proved within the limit | 33, 34, 33 | 40, 40, 40 | 40 |
| The whole batch | unfinished | 43.4, 50.4, 48.6 | 47.0 |
| Deaths | 6, 6, 6 | 4, 5, 4 | 4 |
| The 20th job | 19.1, 18.6, 25.0 | 8.4, 9.2, 7.9 | 9.1 |
| `aachen-reach200` | 4.7, 2.9, 3.1% | 23.9, 28.4, 27.4 | 31.0 |
| `aachen-reach100` | 0.13%, 52.0, 0.078% | 22.1, 20.5, 20.7 | 29.4 |
| `optional-demanding` | 0.039, 0.022, 0.079% | 20.9, 21.2, 23.1 | 30.0 |
| `drops-demanding` | 0.25, 0.11, 0.51% | 41.4, 48.5, 46.5 | 39.0 |
| Work, core-s | 1,790, 1,878, 1,793 | 508, 559, 576 | 640 |
| Busy threads | 13.3, 12.9, 14.0 | 8.6, 8.0, 8.5 | 9.7 |
| Sent, GB | 8.49, 8.88, 8.28 | 2.37, 2.50, 2.51 | 2.54 |
| Of that between sites, MB | 675, 687, 660 | 248, 282, 295 | 273 |
| The largest peer, MiB | 2,357, 2,420, 2,506 | 2,023, 1,966, 2,044 | 1,956 |

The batch waits for `drops-demanding` alone: the other 39 jobs took at most 23.9, 28.4 and 27.4 s.

## `LIMIT=45 SEED=8 scripts/bench mixed`

Only de9550d4 ran it, on 30 peers. Each run proved all 400 files, which have no known optima. Unlike in [the earlier runs](waits-beside-release-0.3.md), a search kept the fleet busy.

| Seconds | Median | 99th percentile | Its target |
|---|---|---|---|
| A read | under 0.01 | 0.09, 0.11, 0.09 | 0.3 |
| A small job is acknowledged | 0.22, 0.25, 0.22 | 0.34, 0.38, 0.37 | 0.5 |
| A small job is proved | 0.28, 0.32, 0.29 | 0.43, 0.52, 0.45 | 1.5 |

The runs took 60.9, 63.4 and 60.9 s, with 91, 92 and 92% of the live threads busy.
