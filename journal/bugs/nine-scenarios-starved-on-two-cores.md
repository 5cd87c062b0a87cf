# Nine scenarios at once starved on two cores

Class 5. Fixed. Found by running `scripts/test` on two cores.

**Seen.** `no_promise_is_broken_in_any_scenario` failed there: jobs met their timeouts, and throughput came back to only 46 to 75%. No answer was wrong.

**Cause.** The test played all nine scenarios at once, however few the cores. Their timeouts are mostly 180 s, in which two cores give 360 s. One run of each build, on two idle cores:

| | Seconds of processor, all nine | Nodes a worker-second, of 200 | Scenarios that fail |
|---|---:|---:|---:|
| 0.4, as released | 395 | 36 to 100 | 0 |
| bb87ea8d, a release build | 418 | 31 to 97 | 0 |
| bb87ea8d, with assertions | 462 | 21 to 86 | 5 |

So 0.4 passed with nothing to spare. The check of throughput compared a minute in which the others had yet to get going with one in which all ran.
With one other scenario beside it, `random-kills` takes 0.7 of a core, and its workers do 185 nodes a second.

**Fix.** The test plays at most one scenario for each core. Each keeps its fleet, load, faults and limits. From nine cores up, as in CI, nothing changes.

**Test.** That test, under `taskset` with two cores.

**Cost.** On a small machine the scenarios no longer starve each other. `sim/src/tests/starved.rs` plays starved peers on purpose.
