# What the fixes cost in time

Commit b1f776c, the last before the fixes in [bugs/](../bugs/README.md), against a1e52a92, which has nearly all of them. They ran in turn, three times each, on an idle machine of 32 EPYC cores. No answer was wrong.

| | b1f776c | a1e52a92 |
|---|---|---|
| One thread, 123 files, 15 s each: proved | 119, 119, 119 | 119, 119, 119 |
| Their shifted geometric mean, in seconds | 0.905, 0.862, 0.919 | 0.897, 0.864, 0.903 |
| A quarter of 40 files on nine peers with four deaths, 25 s: proved | 35, 36, 36 | 37, 35, 35 |
| The whole batch, in seconds | 26.2, 26.2, 26.3 | 27.1, 27.2, 27.2 |

The solver's speed has not changed. The fleet's batch takes a second longer, probably because a new fleet now waits for its peers before it takes its first job.

```sh
gridwise bench TABLE.csv --suite fibre --suite streets --suite tariffs --suite classic --time-limit 15 --parallel 16
scripts/bench-quarter TABLE.csv target/release/gridwise 3x3 25
```

These files were imported earlier. What the fixes to `import` cost is in [import-optima](../import-optima.md), and each bug's page has its own cost.
