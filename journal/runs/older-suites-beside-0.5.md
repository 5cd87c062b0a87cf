# One thread, beside 0.5

**Regions are a fifth faster, and most small suites are level. Five maps were slower in every run,** and two of those lost their proof.

550fb3df and 3f1b6804 took turns on an idle virtual machine with 32 EPYC cores, three runs each, 0.5 first and with no warm-up. Both were built without link-time optimisation.
In 0.5's first run the cores waited 49 s for the host, and in the others under 4.

Each run solved 439 files, 22 at a time, with `gridwise solve FILE --threads 1 --json --no-save --time-limit LIMIT`. Times are those of the whole process.
Every tree passed `check`. No cost or bound contradicted a known optimum, or any other run of either release.

0.5 imported all the roads. The files marked *fresh* are from the seed 7319, which nothing was tuned on: the invented ones come from unpublished generators, and the real ones have each tariff multiplied by 0.8 to 1.25.

## The suites

A mean is geometric and shifted by 1 s, with an unproved run counted as the limit. Cells have runs 1, 2 and 3.

| Suite | Limit | 0.5: proved | Mean | 3f1b6804: proved | Mean | Change of the median |
|---|---|---|---|---|---|---|
| Real regions, 9, fresh tariffs | 75 | 8 | 29.3, 23.4, 23.9 | 8 | 21.4, 18.3, 18.6 | -22% |
| Invented regions, 5, fresh | 60 | all | 8.07, 6.76, 6.72 | all | 5.91, 4.92, 5.16 | -24% |
| `cities`, 30, fresh tariffs | 30 | all | 3.90, 3.02, 3.04 | **29, 29**, 30 | 2.92, 2.51, 2.61 | -14% |
| `country`, 20, fresh | 30 | 19, 20, 20 | 5.18, 4.39, 4.34 | 19, 20, 20 | 5.03, 4.05, 4.27 | -3% |
| `tariffs`, 30, fresh | 20 | 28 | 1.78, 1.50, 1.58 | 28, 29, 29 | 1.69, 1.57, 1.62 | +3% |
| `tariffs`, 30 | 20 | 27, 28, 27 | 1.88, 1.58, 1.67 | 29 | 1.65, 1.61, 1.59 | -3% |
| `frontier`, 29 | 20 | 28 | 3.10, 2.37, 2.58 | **27** | 3.02, 2.77, 2.86 | **+11%** |
| `streets`, 5 | 20 | all | 4.64, 3.95, 4.26 | all | 4.17, 3.78, 3.87 | -9% |
| `branching`, 31 | 20 | 30, 31, 30 | 1.35, 1.13, 1.23 | all | 1.22, 1.18, 1.19 | -4% |
| `fibre`, 49 | 20 | all | 1.35, 1.08, 1.20 | all | 1.23, 1.11, 1.14 | -5% |
| `pace`, 201 | 20 | all | 0.118, 0.099, 0.107 | all | 0.110, 0.104, 0.107 | 0% |

## The maps that are slower

The rule is that no map gets over 5% slower. Of the 196 that take half a second or more, 38 have a median that is. But one release's own runs differ by up to a third, so only those count here whose quickest run is also slower than 0.5's slowest. By the same test 34 are faster.

| Median seconds | 0.5 | 3f1b6804 |
|---|---|---|
| `w13c29` | 1.2 | Open at 20, by 1.2% |
| `aachen-full`, fresh tariffs | 5.5 | Open at 30 in two runs, by 0.09% in the first |
| `towers-600`, fresh | 4.3 | 7.7 |
| `tiers-280`, fresh | 1.0 | 1.5 |
| `rt05` | 9.0 | 10.8 |

## The regions

| Seconds, or the gap at the limit | 0.5 | Its first run's MiB | 3f1b6804 | Its first run's MiB |
|---|---|---|---|---|
| `pei-drops` | 6.9, 5.6, 5.6 | 246 | 5.4, 4.8, 5.2 | 289 |
| `pei-revenue` | 6.4, 5.4, 5.2 | 253 | 3.8, 3.2, 3.1 | 295 |
| `pei-reach50` | 16.5, 13.4, 13.1 | 369 | 13.2, 12.0, 10.8 | 417 |
| `leipzig-drops` | 52.8, 39.3, 41.7 | 641 | 31.6, 25.8, 26.3 | 660 |
| `leipzig-revenue` | 51.2, 38.0, 38.9 | 649 | 29.6, 26.2, 26.6 | 659 |
| `leipzig-reach50` | 47.6, 35.3, 38.1 | 892 | 46.6, 34.8, 36.9 | 983 |
| `utrecht-drops` | 40.4, 31.1, 32.7 | 740 | 28.9, 23.7, 24.3 | 777 |
| `utrecht-revenue` | 48.7, 34.9, 36.4 | 726 | 29.6, 23.5, 24.6 | 758 |
| `utrecht-reach50` | 0.13% in each | 1,605 | 0.15, 0.012, 0.012% | 1,745 |
| Invented, 60,000 premises: `drops` | 30.5, 24.0, 23.1 | 441 | 16.1, 12.6, 13.4 | 420 |
| `passed` | 17.4, 13.9, 13.4 | 479 | 14.9, 12.2, 12.1 | 559 |
| `subsidy` | 14.5, 11.8, 12.1 | 307 | 9.8, 8.0, 8.8 | 367 |
| `unserved` | 2.4, 2.1, 2.2 | 106 | 1.8, 1.6, 1.8 | 156 |
| `anchors` | 1.0, 0.9, 0.9 | 51 | 1.0, 0.8, 0.7 | 88 |

A solve takes up to 140 MiB more than with 0.5. The regions with many exchanges were meant to be here too, but the script did not make their files.
