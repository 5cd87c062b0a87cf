# Fuzzing the answers

A fuzzer that shares no code with Gridwise solved small and odd files, with prizes, groups, roots, rounding, starts and stops. It priced each plan afresh, and held it against brute force or
Dreyfus and Wagner's program where those could finish, and otherwise against the other runs' bounds. A panic, a hang or a step that the checker rejects counts as a finding.

| First seed | Most vertices | Files | With a known optimum | Runs | Findings |
|---|---|---|---|---|---|
| 71,000,000 | 10 | 12,487 | 12,058 | 69,294 | 0 |
| 72,000,000 | 200 | 18,190 | 11,406 | 105,883 | 0 |
| 74,000,000 | 600 | 2,306 | 1,026 | 13,753 | 0 |
| 75,000,000 | 1,500 | 2,669 | 969 | 15,989 | 0 |
| 73,000,000 | 4,000 | 1,078 | 346 | 6,814 | 0 |

That had 2.7 core-hours of a busy machine, and used 7,085 s of them. The build was 0574dbd4, but for the third row, which had assertions on and [the last change to the solver](../bugs/dense-lp-delays-the-stop.md).

**Published optima.** On one thread, with 10 s each, 0574dbd4 proved 348 of the 355 files of `classic`, `fibre`, `pace`, `branching`, `streets` and `tariffs`. No cost or bound went against the tables. The three hardest suites were not run.

**`check`** judged 2,916 doctored answers to tiny files, with honest certificates: other trees, bounds, statuses and claims of rounding. Brute force agreed with each of the 887 that it passed.

**The reader** was given small files with odd line ends, encodings, comments and cuts, beside 0.2 and cc5add4. They differed only where they should: a file of ours with no `EOF`, and a `#toll` comment.
