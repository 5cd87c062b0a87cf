# 0.4 beside release 0.3, with the endgame

Release 0.3 (0abf8cb8) and a2b56a41 took turns on a fresh 32-core EPYC virtual machine, three runs each, 0.3 first and with no warm-up. The method and limits are those of [the second comparison](beside-release-0.3-again.md).
Its medians for d4e0439e are the column "Before", and are of another, more crowded machine. 0.3 imported all the roads, and the newer `gridwise bench` drove both builds.
Later changes to the solver, such as c0be8f56 and 72b8796a, were not timed.

Every cell has runs 1, 2 and 3. The host was quiet: the cores waited for it 2, 7 and 6 s in 0.3's runs, and 8, 23 and 2 s in the others.

Every tree passed `check`. No cost or bound contradicted a known one, or that of another run. No job failed.

## One thread

Nine regional requests ran beside 22 files of the older suites. The solver was tuned on all these files. A peak is the largest of three.

```sh
/usr/bin/time gridwise solve FILE --threads 1 --time-limit 75 --json >answer.json; gridwise check FILE answer.json
gridwise bench reference.csv --suite pace,fibre,branching,frontier,tariffs,streets --binary BUILD --parallel 22 --time-limit 20 --json
gridwise bench cities.csv --parallel 22 --time-limit 30 --json
```

| Request | 0.3: seconds, or gap at 75 s | Peak MiB | a2b56a41 | Peak MiB | Before |
|---|---|---|---|---|---|
| `pei-drops` | 31.9, 40.8, 34.0 | 355 | 4.6, 5.6, 4.6 | 249 | 5.7 |
| `pei-reach50` | 39.5, 40.4, 39.7 | 574 | 12.7, 12.3, 12.7 | 360 | 14.1 |
| `pei-revenue` | 9.4, 10.6, 9.3 | 348 | 4.5, 5.3, 4.9 | 253 | 5.3 |
| `leipzig-drops` | 0.43, 1.5, 0.43% | 1,233 | 34.4, 34.3, 33.1 | 597 | 60.8 |
| `leipzig-reach50` | 100% in each | 1,155 | 36.2, 38.0, 36.1 | 881 | 0.00002% |
| `leipzig-revenue` | 2.3% in each | 1,038 | 34.2, 33.5, 32.4 | 623 | 36.0 |
| `utrecht-drops` | no tree | 1,319 | 24.9, 23.6, 23.4 | 762 | 26.4 |
| `utrecht-reach50` | 100% in each | 2,050 | 0.15% in each | 1,800 | 0.15% |
| `utrecht-revenue` | 2.3% in each | 1,078 | 28.6, 28.7, 27.3 | 731 | 29.9 |

`leipzig-reach50` is proved at 73,574,880.23. The unproved tree of `utrecht-reach50` costs 27,706,572.70, and 0.3's costs 27,863,106.26.

A mean is geometric and shifted by 1 s, with an unproved run counted as the limit.

| Suite | 0.3: proved | Mean | a2b56a41: proved | Mean | Change of the median | Before |
|---|---|---|---|---|---|---|
| `pace`, 201 | all | 0.118, 0.116, 0.116 | all | 0.131, 0.124, 0.126 | **+9%** | -3% |
| `fibre`, 49 | all | 1.299, 1.389, 1.356 | all | 1.289, 1.393, 1.307 | -4% | -9% |
| `branching`, 31 | 30 | 1.377, 1.456, 1.395 | **29** | 1.403, 1.451, 1.402 | +1% | -6% |
| `frontier`, 29 | 27 | 3.316, 3.409, 3.309 | 27 | 2.953, 2.907, 2.756 | -12% | -12% |
| `tariffs`, 30 | 28 | 1.746, 1.679, 1.667 | **27** | 1.814, 1.767, 1.754 | **+5%** | -8% |
| `streets`, 5 | 4 | 5.049, 5.106, 5.082 | all | 4.483, 4.216, 4.172 | -17% | -3% |
| `cities`, 30 | not run | | all | 3.079, 3.345, 3.169 | | |

The builds' ranges overlap only in `fibre` and `branching`. So `pace` and `tariffs` are slower than in 0.3, beyond the runs' spread. These runs do not say why.
In every run the newer build loses `i640-211`, `i640-334` and `towers-600`, which 0.3 proves in 20 s, and gains `rt05` and `cg-reach200`. Neither proves `hc7p`, `i640-342`, `blocks-420` or `towers-750`.

The cities followed the suites. The slowest were `aachen-reach100`, at 23.0, 26.2 and 24.0 s (**18.8 before**), and `aachen-reach200`, at 19.5, 22.6 and 20.3 s (22.4 before).

## The quarter

Twenty `country` maps of the fresh seed 6619, and twenty `cities`. "Before" had another seed, so its `country` maps differ.

```sh
gridwise bench quarter.csv --binary BUILD --local-fleet 3x10 --shaped --together --kills 100 --kill-every 10 --wipe --time-limit 60 --json
```

0.3 never finished the batch, so `bench` counts none of its jobs as proved. The first row counts the jobs whose bounds met, by their own time.
Only each run's eleven slowest jobs were printed.

| Seconds, or the gap at 60 s | 0.3 | a2b56a41 | Before |
|---|---|---|---|
| Jobs proved within the limit | 34, 34, 33 | 40, 40, 40 | 38 |
| The whole batch | unfinished | 47.0, 47.8, 36.5 | unfinished |
| Deaths | 6, 6, 6 | 4, 4, 3 | 6 |
| The 20th job | 20.2, 16.4, 15.4 | 9.1, 8.8, 9.2 | 10.4 |
| `aachen-reach200` | 3.2, 1.5, 4.3% | 27.5, 32.3, 31.0 | 44.5 |
| `aachen-reach100` | 0.098, 0.081, 0.06% | 29.4, 46.0, 25.0 | 31.2 |
| `roads-demanding` | under 38, 33.3, under 34 | 19.4, 21.4, 24.6 | 32.9 |
| `optional-demanding` | 0.082, 0.087, 0.088% | 30.0, 32.3, 28.0 | 53.0 |
| `drops-demanding` | 0.18, 0.16, 0.18% | 45.1, 39.0, 34.5 | 0.0062% |
| Work, core-s | 1,898, 1,869, 1,797 | 665, 640, 581 | 967 |
| Busy threads | 13.3, 12.2, 12.6 | 9.1, 9.7, 11.4 | 10.3 |
| Sent, GB | 9.65, 9.66, 9.68 | 2.36, 2.83, 2.54 | 6.1 |
| Of that between sites, MB | 741, 734, 746 | 265, 312, 273 | 530 |
| The largest peer, MiB | 2,258, 2,480, 2,260 | 1,986, 1,956, 1,941 | 2,049 |

The gaps of `drops` and `optional` are of the whole cost, which includes a large fixed part.
