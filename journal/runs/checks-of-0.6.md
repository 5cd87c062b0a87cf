# The checks of 0.6

These were made apart from the code that they check, on builds of the profile `quick` and 4 to 15 cores of a machine whose load was 20 to 260.
**No promise broke, no proof was forged, and no cost or bound was wrong.** `import` took 26 of 55 unlisted files with something that is not there, and 10 after the fix.

## The promises, at 13debfb5

Each of the 40 usual parts ran once, from seed 973754461, on 15 cores: 110,308 calls, 965 faults and 763,325 cases. All held. Both upgrades started from 0.5.
The later changes of code are two in `import`, and the size from which a map is divided. Not run: the repeats that make 146 runs, an upgrade from 0.3, and `two-then-a-site-at-once`, which is played only by name. P59 had no case.
No part has a longest route or rings, or a map large enough for areas.

## The 384 reproducers of older bugs

They ran while the code changed, so not all at one commit: 172 at 41326357, 54 at 7c9395d2, 76 at c32c611b and 82 at db6426ed. The stolen peer was built at c32c611b.
The 144 about files, planners' requests and figures ran again at 95785241.

| Count | Result |
|---|---|
| 370 | Held |
| 6 | Showed before their fixes had landed, and held after: four on formats and several files at 7c9395d2, and two stalls at 13debfb5 |
| 7 | Stale: each meets a new question, and holds once that is answered |
| 1 | Could not set its scene, as in 0.5: `a-short-absence-fails-a-sound-job`. That is no pass |

`--as-written all` answers `tariff-rows-misread`, `start-from-a-plan-ends-worse`, `existing-duct-stalls-a-towns-proof`, `a-town-with-duct-and-flats-stands-still`, `a-failed-job-that-barely-fits-is-never-shown` and `three-peers-fail-a-job-that-one-proves`.
`--built all` answers `a-computed-status-is-lost-unsaid`, whose `year` of 2031 is asked about since 95785241.

## Forging the new rules

Random prices seldom come near an optimum, so each search kept whatever raised the checker's bound. Brute force, written apart, gave the truth.
The files had up to ten vertices, with prizes, groups, loops and parallel edges. Those of the first two rows also had sparse numbers, and costs and prices up to 2^64.

| Rules | Commit, first seeds | Tried | Wrong |
|---|---|---|---|
| Areas | 41326357; 7100000, 7200000 | 3.1 million divisions of 27,378 files. In 9,410 the prices closed a gap exactly, so the search did reach the edge | 0 |
| A longest route | The same | 603,112 cuts, each weakened while the checker allowed it, and 45 million bounds of nodes, on 51,902 files | 0 |
| Whole certificates of areas | 41326357 | 22 for a worse tree: areas missing, repeated, swapped or nested, and malformed or huge subtours | 0 |
| A longest route, by `solve` and `check` | c32c611b and 13debfb5; 1000, 50000 | 724 files, and 1,134 answers that break the rule | 0 |
| Rings, the same way | The same | 552 files, and 1,350 such answers. For 244, HiGHS solved the integer program of every row that the checker passes, with up to three teeth | 0 |

Reading the rules found no hole either. Two things cost more checking than their bytes pay for, by reading alone: a subtour visits all edges of its vertices, and an area's certificate is compressed a second time. `--round` was not forged.

## The fuzzers

None found anything.

| Fuzzer | Commit | First seed and instances, plain | With areas forced |
|---|---|---|---|
| `fuzz_oracle` | 41326357 | 83100000: 563 | 83200000: 874 |
| `fuzz_solver` | 7c9395d2 | 83400000: 169 | 83500000: 291 |
| `fuzz_oracle`, with two to eight more exchanges in every file | 41326357 and 13debfb5 | | 83300000: 483, and 83600000: 234 |

## Areas on real maps

With `GRIDWISE_TEST_AREAS=1`. No cost rose, no bound fell or passed the optimum, and `check` accepted each certificate.

- `solve` on Prince Edward Island, at 41326357: a certificate, two gaps, four kills with `--resume`, and two runs that 0.5 had saved.
- Six peers on Utrecht, at c32c611b, read at every peer: four planners killed in turn, a paused planner, all peers killed, and a kill followed by a time limit and a resume. Prince Edward Island with its planner killed, at 41326357 and 13debfb5.

**A wrong guess:** `lab up` takes every `GRIDWISE_` variable from its peers, so the first ten runs solved the map whole. They held too. The later ones set the variable in a script given as `--binary`, and saw a division in the certificate.

## A longest route on real maps, at c32c611b

Routes were measured afresh along the drawn lines of each GeoJSON. The 1.1 times allowed to a site that is too far was not measured.

| Map and limit | Served | Longest route | Gap |
|---|---|---|---|
| Prince Edward Island, 20 km | 56,209, and 2,044 that are too far | 19,999.82 m | 4.3% in 45 s on two threads |
| Lauf, 2.5 km | 2,950 | 2,498.51 m | 3.9% in 12 s on one |
| The same with duct and a reach of 50 m | 5,619 | 2,490 m to a point within reach | 6.4% in 12 s on one |
| Lauf with duct, 3 km by `what-if` | 3,231 | 2,998.96 m. With no limit, 1,253 sites were over it | |

## Schemas that `import` does not list

55 files of three or four features, model-written from memory of public schemas and of planners' own columns, some aimed at weak spots seen in the code. Each has one ferry, unbuilt duct, demolished house or the like.

| | Asked | Right unasked | Taken with no question |
|---|---|---|---|
| 41326357 | 24 | 5 | 26 |
| 95785241 | 38 | 7 | 10 |

[The fix](../bugs/a-familiar-heading-silenced-questions.md) was made with these files in sight, so the second row is no fresh sample.
Of the ten, three have [a class that is no road](../bugs/any-class-of-road-is-dug.md), four [a column or value that a schema does not list](../bugs/a-column-added-to-a-schema-is-not-asked-about.md), and three are sheets from unknown registers, which are taken row for row.
