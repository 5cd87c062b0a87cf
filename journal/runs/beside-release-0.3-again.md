# 0.4 beside release 0.3, again

Release 0.3 (0abf8cb8) and d4e0439e took turns on a fresh 32-core EPYC virtual machine, three runs each, 0.3 first and with no warm-up. The method is that of [the first comparison](beside-release-0.3.md),
with shorter limits. Its medians for 0.4 are the column "Before", and are of other machines. 0.3 imported all the roads, and the newer `gridwise bench` drove both builds.
d4e0439e does not yet search hard places one by one (f9795372).

Every cell has runs 1, 2 and 3. The host had other tenants: the cores waited for it 6, 157 and 139 s in 0.3's runs, and 1, 179 and 58 s in the others. So only the first pair was quiet.

Every tree passed `check`. No cost or bound contradicted a known one, or that of another run. **One job of the quarter failed in each of the newer build's runs.**

## One thread

Nine regional requests ran beside 22 files of the older suites. The solver was tuned on all these files. A peak is the largest of three.

```sh
/usr/bin/time gridwise solve FILE --threads 1 --time-limit 75 --json >answer.json; gridwise check FILE answer.json
gridwise bench reference.csv --suite pace,fibre,branching,frontier,tariffs,streets --binary BUILD --parallel 22 --time-limit 20 --json
gridwise bench cities.csv --parallel 22 --time-limit 30 --json
```

| Request | 0.3: seconds, or gap at 75 s | Peak MiB | d4e0439e | Peak MiB | Before, with 90 s |
|---|---|---|---|---|---|
| `pei-drops` | 34.3, 37.3, 40.1 | 346 | 5.5, 6.1, 5.7 | 241 | 7.0 |
| `pei-reach50` | 40.7, 43.7, 46.3 | 611 | 14.1, 16.2, 13.7 | 360 | 20.5 |
| `pei-revenue` | 9.2, 9.9, 11.4 | 348 | 5.0, 6.5, 5.3 | 249 | 6.1 |
| `leipzig-drops` | 0.43, 1.5, 2.0% | 1,223 | 60.8, 71.6, 58.7 | 535 | 78.7 |
| `leipzig-reach50` | 100% in each | 1,154 | 0.00002% in each | 1,015 | 0.00005% |
| `leipzig-revenue` | 2.3, 3.7, 3.7% | 1,026 | 36.0, 44.5, 34.5 | 539 | 45.4 |
| `utrecht-drops` | no tree | 1,285 | 26.4, 31.1, 25.5 | 762 | 36.1 |
| `utrecht-reach50` | 100% in each | 2,078 | 0.15% in each | 1,871 | 1.3% |
| `utrecht-revenue` | 2.3, 2.4, 2.4% | 1,077 | 29.9, 36.7, 29.4 | 736 | 38.5 |

The unproved trees cost 73,574,880.23 in Leipzig and 27,728,926.68 in Utrecht. Both are cheaper than any of 0.3's in these runs.

A mean is geometric and shifted by 1 s, with an unproved run counted as the limit.

| Suite | 0.3: proved | Mean | d4e0439e: proved | Mean | Change of the median | In the quiet pair | Before |
|---|---|---|---|---|---|---|---|
| `pace`, 201 | all | 0.117, 0.119, 0.161 | all | 0.115, 0.127, 0.114 | -3% | -2% | +8% |
| `fibre`, 49 | all | 1.33, 1.41, 1.59 | all | 1.28, 1.62, 1.28 | -9% | -4% | +19% |
| `branching`, 31 | 30 | 1.40, 1.46, 1.60 | **29** | 1.36, 1.57, 1.38 | -6% | -3% | +10% |
| `frontier`, 29 | 27 | 3.38, 3.35, 3.72 | 27 | 2.99, 3.41, 2.88 | -12% | -12% | -3% |
| `tariffs`, 30 | 28 | 1.61, 1.88, 2.01 | **27** | 1.72, 1.77, 1.71 | -8% | **+7%** | +7% |
| `streets`, 5 | 4 | 4.97, 5.39, 5.67 | 4, **3**, 4 | 5.24, 5.36, 5.08 | -3% | **+5%** | +4% |
| `cities`, 30 | not run | | all | 3.72, 4.51, 3.42 | | | |

The builds' ranges overlap in every suite, and the crowded host cost 0.3 more, so the medians show no gain. The newer build is the faster in 12 of 18 pairs, where it was in one.
In every run it loses `i640-211`, `i640-334` and `towers-600`, which 0.3 proves in 20 s, and gains `rt05`. In run 2 it also lost `poa1000-reach300`.

The cities followed the suites. The slowest were `aachen-reach200`, at 22.4, 25.0 and 21.3 s, and `aachen-reach100`, at 18.8, 20.7 and 17.9 s.

## The quarter

Twenty `country` maps of the fresh seed 4127, and twenty `cities`. Each run had six deaths. "Before" had another seed and 75 s.

```sh
gridwise bench quarter.csv --binary BUILD --local-fleet 3x10 --shaped --together --kills 100 --kill-every 10 --wipe --time-limit 60 --json
```

**Neither build finished the batch**, so `bench` counts 0 of 40 as proved in all six runs. The first row counts the jobs whose bounds met, by their own time.

| Seconds, or the gap at 60 s | 0.3 | d4e0439e | Before |
|---|---|---|---|
| Jobs proved within the limit | 33, 32, 32 | 38, 38, 37 | 38 |
| The 20th job | 23.0, 19.3, 20.5 | 9.1, 10.4, 10.6 | 12.6 |
| `aachen-reach200` | 4.5, 4.5, 4.1% | 34.8, 44.5, 46.0 | 57.7 |
| `aachen-reach100` | 0.081, 0.057, 0.16% | 31.2, 27.0, 33.9 | 37.4 |
| `roads-demanding` | 40.1, 47.7, 49.0 | 24.2, 34.2, 32.9 | |
| `optional-demanding` | 0.10, 0.10, 0.094% | 41.7, 53.0, 0.0003% | unfinished |
| `drops-demanding` | 0.59, 0.20, 0.29% | 0.0027, 0.25, 0.0062% | unfinished |
| `drops-moderate` | proved in each, in under 43 | **failed** at 33.7, 46.0, 45.5 | |
| Work, core-s | 1,882, 1,764, 1,803 | 821, 967, 1,048 | 1,826 |
| Busy threads | 14.3, 13.6, 14.0 | 8.7, 10.3, 10.4 | 8.4 |
| Sent, GB | 9.4, 9.3, 8.7 | 6.2, 6.1, 6.0 | 7.8 |
| Of that between sites, MB | 751, 714, 694 | 525, 564, 530 | 687 |
| The largest peer, MiB | 2,175, 2,484, 2,341 | 2,049, 2,025, 2,067 | 1,976 |

The gaps of `drops` and `optional` are of the whole cost, which includes a fixed 60,000,000.

The reason for the failures was not kept: for a failed job of a batch, `bench` quotes the client's last line, which was about another job.
It was traced to [a panic on fine meshes](../bugs/helpers-numbered-junctions-otherwise.md), by one run of each side of that fix, alone on three peers with no deaths.
At 7ba9e539 the job failed with an index out of bounds, and with the code of f4ffa437 it was proved in 7.5 s, at 70,982,921. The whole quarter has not been run since.

## Afterwards

On another machine f4ffa437 proved `i640-211` and `i640-334` in 8.3 and 9.1 s, and 0.3 in 8.6 and 8.5, once each. An earlier build without link-time optimisation took 18.8 and 14.1 s, for about as many nodes.
So we suspect the compiled inner loop, and not the search. That was not traced.

For a job of a batch that failed, `bench` quoted the command's last line as the reason, which was another job's. It now quotes the answer's own.
