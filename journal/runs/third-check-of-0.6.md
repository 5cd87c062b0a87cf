# The third check of 0.6: capacities, tallies, and a country through the loss of a data centre

A model that wrote none of the product's code made these, on builds of the profile `quick`.
**No answer, bound or plan was wrong, and nothing was lost.** One upgrade stood still, and its cause is reverted. One run missed its throughput, and the checker once rejected the solver's work: those two are open.

## The promises

The 40 parts ran once each at 9fd6a4af, from seed 885025874, on 26 cores that a build and a test suite shared: 113,079 calls, 1,001 faults and 791,306 cases. Their upgrades began at 0.3. All held but one.

**`pace-graph` broke P14,** with 79 to 82% of the earlier work. Within 10 s of the last restart the workers again searched for 58 of each 60 processor seconds. What fell was the work of such a second, from 509 to 372 million, also on peers that never died. It had been 389 before any fault.
So either the crowded host or the subtrees changed its worth. The record cannot tell which, and the part was not played again. It had held at 29ab1d30 with the same seed, in a start that was given up after four parts to free some cores.

At 29ab1d30, `chaos` held from seed 490408089, which broke [the second check](second-check-of-0.6.md). From 0.5 (seed 58559827), `upgrade` held, and `upgrade-in-faults` broke only P25, as below. The repeats that make 146 runs were not played, nor the simulator's campaign.

Before that, eleven parts ran on three cores of a crowded machine, at da3c0be5, a forerunner of e276b5da. The seeds were 737719296 and, from 0.3, 383427680.

| Broke | Cause | Since |
|---|---|---|
| P56, in `upgrade-in-faults` from 0.3. Nine peers were up, and refused for 60 s | 907094e2 made every directory from before 0.5 a copy. One keeper had been wiped. An empty disk may hide a move, and copies cannot outvote that, so only `recover` would have helped | 1d4c7215 takes that back. P56 then held from the same seed |
| P25, in both upgrades | A ticket from before the upgrade gets 400 | That is meant, since 5ecb7d07. The manual did not say so, and now does |
| P20, in `thin-links` | Not shown. Its 54 peers had no idle core for 69 s of 114, which fits [starvation](../bugs/starved-peers-refuse-for-too-long.md) | |

### A country

`scripts/check-promises countries` is new. Six peers get 400,000 premises in pieces, among small jobs. The data centre that took the file is wiped as soon as it has answered, and the busiest peer is then killed twice.
The judge reads the same instance as text, prices the plans that it fetches, measures their routes, and holds each bound against the plan of a `solve`. It does that for a map in areas, and for one with a longest route.

It held at 621ab349 (seed 432700857, 709 checks), and with 300,000 premises at 28392a48 (seed 1518762161, 547 checks). It fails if the fleet is sent the file without its rule.
**A wrong guess:** 300,000 of these premises take about 420 MiB to read, so they make no large job. The links are not slowed, the busiest peer need not be the planner, and only one read in 500 fetches the edges.

`rules.py` now has capacities too, and held (391 checks, at da3c0be5).

## The reproducers of older bugs

All 384 ran at 9fd6a4af, and 374 held. The stolen peer was built at 898ca383.

| Others | |
|---|---|
| Eight | Meet a question of `import`. Each held once that was answered, five at 28392a48 and three at 621ab349. They are [the seven](checks-of-0.6.md#the-384-reproducers-of-older-bugs), and `a-kml-descriptions-table-loses-letters` |
| `retry-of-rounded-prizes-makes-a-twin` | Stale: its ticket is refused |
| `a-short-absence-fails-a-sound-job` | Could not set its scene, as before. That is no pass |

## Searches for false bounds

Each kept whatever raised the checker's bound. The truth came from brute force that was written apart, on files of up to 13 vertices with prizes, groups and several roots, and costs of up to about 2^48.
*Tight* counts the searches that reached the optimum exactly, where a bound that is one unit too high would have shown.

| Rules | Commit, first seeds | Files | Tried | Tight | Wrong |
|---|---|---|---|---|---|
| Rings | 843358f1; 83060000, 83100000 | 36,178 | Every row on every set, which some optimum must keep. Then 10 million `Half` rows, and 51 million bounds of nodes | 25,393 | 0 |
| Tallies of districts | The same | 39,092 | 48 million statements, and 1.3 million loans that were settled in any order, among saves and restores | 27,347 | 0 |
| Areas' receipts and `FileHashes` | 5aec6820; 83060000 | 9,979 | 1.2 million divisions, each with and without the cache, which two files that differ in one cost shared | 6,706 | 0 |
| Capacities, gates and yards | 38933199; 83300000 | 46,383 | 2.7 million relaxations with codes, covers and surcharges, each solved by Dreyfus and Wagner's program. The checker's price of every plan | 68,771 of 139,149 | 0 |
| The same by `solve` and `check` | da3c0be5; 83200000 | 873 | 596 had a plan, and each was proved. No other got one | | 0 |

These go through the checker's functions, but for the last. No bytes of a certificate were mutated. Gates with a longest route were not tried.
In 16 imported towns with capacities, among them reaches, variants, a curve and a later quarter, no drawn plan was over a capacity.

## The fuzzers

| Commit | `fuzz_solver`: first seed, files | `fuzz_oracle` | Found |
|---|---|---|---|
| 621ab349 | 83610000: 1,377 | 83620000: 1,191 | Nothing |
| f062a2fd | 83710000: 952 | 83720000: 700 | One rejection, and no wrong answer |

**The rejection is open.** On seed 83720150, with 216 vertices, costs near their limit and seven techniques off, presolve claimed 577749659650207694 where the checker saw 0. The solver then went on without its cut LP, and proved the right optimum. It does so in four runs of four, also at 621ab349, and in none at 898ca383 or in 0.5. The cause is not known.

## Schemas that `import` does not list

52 files of about 600 features, each with one that is not there, were written by GDAL and pandas in eight formats. They have the headings of national roads, ducts and registers, or of exports from a GIS.
Public code confirmed headings of six. The others are from memory, and some were cut down to the one telling column. Where `import` asked, the answer was given, and the optimum held against that of the file without the feature.

| At 28392a48, a forerunner of 5aec6820 | Files | |
|---|---|---|
| Asked, and then right | 41 | |
| Right unasked | 3 | |
| Misread, against the rules | 3 | A road's `RETIREDATE` in milliseconds passed for an id. Cable with a `PLANJAAR` of 2034, or with `Q3 2034`, was free, since a hundred years are too many kinds. 7f300bb2 asks about all three |
| Misread, within the rules | 5 | Three sheets of unknown registers, one with `STATUS=RETIRE`; cable with `comment=geplant 2034`; and a ferry that only `surface=boat` tells |

## From a town to a bid

Every command of the two guides ran as written. Four places were mended: the second guide begins in another folder than the first ends in, its Python named a file that was not there, its step on private ways fails on this town,
and `compare` says that the next quarter "costs less" than the first.

## Tests that were replaced

[The verdicts](../replaced-tests.md#after-898ca383) are with the others.
