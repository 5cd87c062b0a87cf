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
