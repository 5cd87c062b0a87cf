# What the fixes cost in time

Commit b1f776c, the last before the fixes in [bugs/](../bugs/README.md), against a1e52a92, which has nearly all of them. They ran in turn, three times each, on an idle machine of 32 EPYC cores. No answer was wrong.

| | b1f776c | a1e52a92 |
|---|---|---|
| One thread, 123 files, 15 s each: proved | 119, 119, 119 | 119, 119, 119 |
| Their shifted geometric mean, in seconds | 0.905, 0.862, 0.919 | 0.897, 0.864, 0.903 |
| A quarter of 40 files on nine peers with four deaths, 25 s: proved | 35, 36, 36 | 37, 35, 35 |
| The whole batch, in seconds | 26.2, 26.2, 26.3 | 27.1, 27.2, 27.2 |

The solver's speed has not changed. The fleet's batch takes a second longer, probably because a new fleet now waits for its peers before it takes its first job.

The same for cc5add4, where the bugs were listed, against 2f05ca97, which also has the turns at threads and memory, and the slower trials:

| | cc5add4 | 2f05ca97 |
|---|---|---|
| One thread: proved | 119, 119, 119 | 119, 119, 119 |
| Their shifted geometric mean, in seconds | 0.910, 0.868, 0.849 | 0.902, 0.892, 0.909 |
| The quarter: proved | 30, 34, 34 | 34, 36, 36 |
| The whole batch, in seconds | 27.2, 26.2, 26.2 | 27.1, 27.2, 27.2 |

And cc5add4 against cac13829, which has all the fixes but one to `import`:

| | cc5add4 | cac13829 |
|---|---|---|
| One thread: proved | 119, 119, 119 | 119, 119, 119 |
| Their shifted geometric mean, in seconds | 0.854, 0.851, 0.830 | 0.921, 0.933, 0.884 |
| The quarter: proved | 35, 35, 35 | 36, 36, 34 |
| The whole batch, in seconds | 26.2, 26.2, 27.2 | 27.2, 27.2, 27.2 |

Here the solver is 8% slower on one thread, and the ranges do not overlap. Which fix costs that was not traced.

These runs are too short to show what [slower trials](../bugs/trials-stall-the-whole-fleet.md) cost a long search.

```sh
gridwise bench TABLE.csv --suite fibre --suite streets --suite tariffs --suite classic --time-limit 15 --parallel 16
scripts/bench-quarter TABLE.csv target/release/gridwise 3x3 25
```

These files were imported earlier. What the fixes to `import` cost is in [import-optima](../import-optima.md), and each bug's page has its own cost.

## 0.5 beside 0.4

Release 0.4 (2dc7b150) and 142ed4f4 took turns on an idle machine of 32 EPYC cores, 0.4 first. 0.4 made all the files, and the newer `gridwise bench` drove both builds. No answer was wrong.

| Runs 1, 2 and 3 | 0.4 | 142ed4f4 |
|---|---|---|
| The quarter: proved in 60 s | 35, 33, 34 | 34, 34, 34 |
| Seconds for the 20th job | 9.4, 8.0, 9.3 | 10.4, 10.1, 9.8 |
| The shifted geometric mean, in seconds | 12.6, 11.3, 11.8 | 13.0, 13.5, 12.6 |
| Core-seconds | 974, 948, 1,006 | 1,036, 1,113, 992 |
| GB between peers | 4.42, 4.25, 4.13 | 5.73, 4.86, 5.17 |
| GB of those between sites | 0.54, 0.53, 0.54 | 0.67, 0.65, 0.62 |
| MiB at the largest peer | 1,954, 1,849, 1,860 | 1,702, 2,037, 2,116 |
| `leipzig-drops` on one thread, in seconds | 28.8, 28.2, 29.1 | 29.9, 28.6, 28.4 |

The quarter's jobs take about a tenth longer, and send a fifth more. The larger drafts, which keep an LP and an endgame through a death, are the likely cause. That was not traced.
The region is no slower. In an earlier set of runs, against 76673a36, it took 26.9, 28.7 and 27.8 s with 0.4, and 28.7, 29.4 and 27.6 s with the fixes.
Neither build proves the four cities with a reach of 200 m, or `wayleaves`, within the minute.

```sh
SEED=47 LIMIT=1 scripts/bench quarter    # with 0.4, to make the files
gridwise bench target/bench/47/quarter/table.csv --together --seed 47 --time-limit 60 --binary BUILD \
    --local-fleet 3x10 --shaped --kills 1000 --kill-every 10 --wipe --json
gridwise solve leipzig-drops.stp --threads 1 --time-limit 100 --json
```
