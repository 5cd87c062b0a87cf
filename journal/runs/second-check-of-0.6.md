# The second check of 0.6: pieces, streets, districts and the new rings

A model that wrote none of the product's code made these, on builds of the profile `quick`, on 2 to 16 cores of a machine whose load was 15 to 150.
**No answer of a fleet was wrong or lost, and no proof was forged. One deadline was missed, for a cause that is not known.** One optimum was wrong for its map, and one valid file failed.

| Found | At | Since |
|---|---|---|
| With `opening_cost`, a closed candidate lent its drops as short cuts. In 8 of 29 small towns the optimum was up to 2% below the best of all sets of open exchanges, and the plan called those cables other sites' drops | 75fa91d0 | dd038835 gives such a candidate one drop. None of 28 towns of 40 premises is now too cheap, but 27 are dearer than with all drops, by 0.1 to 20% |
| A protected group with a free drop to a spur and a dearer one to the root ended `failed`, on six edges | 0f3d04a4 | The new solver of rings proves it |
| A file in pieces of 258 bytes made `solve` fill 4.7 GB, and `check` 9.3, before they refused it | b3d709c7 | Both refuse it at once, in 20 MB |

## This round's promises

They continue the list of earlier checks. Each is judged from clients' calls alone.

| | Promise | Judged by |
|---|---|---|
| R1 | Every plan that is shown keeps its file's longest route, or a site's own limit | Measuring each route along the plan |
| R2 | No one cut parts a served, protected site from all exchanges, unless it is a drop or a bridge of the map | Finding the bridges of plan and map |
| R3 | Each such plan is of the file's own edges, and costs what it says | Pricing it afresh |
| R4 | A bound that is added up from areas or districts, or is about a rule, is never above the optimum, and `optimal` is the optimum | HiGHS for small files, 0.5 for maps in areas, and else the cheapest valid plan of any run |
| R5 | Cost and bound never go back, also across `resume`. A job stops only at its limit, and stays ended | Every answer against all that returned before it was asked for |
| R6 | A job is acknowledged only while two data centres can store it, also in pieces. It outlives the loss of one, and each then shows its plan | The faults' log, and closing reads |
| R7 | One survivor is enough, ten seconds after the acknowledgement | Wiping all others, and `recover` |
| R8 | A fleet's certificate for such a job passes `check` after those faults | Up to ten a run |

Six real peers ran in three data centres, 60 ms and 50 Mbit/s apart, with areas forced, and from 75fa91d0 districts too. Clients kept up small files and maps of up to 14,000 premises, with gaps, time limits and resumption.
Faults were aimed at the busiest peer: kills, stops, pauses, cuts, wipes and old disks; a data centre wiped three times; five blackouts; and a lone survivor.

| Commit | Runs | Jobs | Calls | Faults | Broken |
|---|---|---|---|---|---|
| 0f3d04a4 | Each of the four | 244 | 6,616 | 55 | None |
| b3d709c7 | Mixed faults, with more areas | 91 | 2,198 | 30 | None |
| 75fa91d0 | Each of the four | 368 | 7,276 | 55 | None |
| 75fa91d0 | Mixed faults, with three jobs of 300,000 premises in pieces | 79 | 2,118 | 31 | None |
| 7baeb932 | Mixed faults, and a data centre wiped | 231 | 4,474 | 39 | None |

The judge caught each of 12 flaws that were planted in a record, in each of three records. Two of the three large jobs were proved in about 50 s. The third lost its busiest peer four times, and stopped 1.1% open at its limit of 75 s.
R6 and R7 were not played with a large file through the loss of a whole data centre. `tests/outside/rules.py` repeats R1 to R5 on small files: it fails 48 checks if the fleet is sent files without their rules.

## The older promises and bugs

| Check | Commit | Result |
|---|---|---|
| The 40 parts, once each, from seed 461222501 | The build that calls itself 16987768, which may lack 097d7ae7 | All held: 109,105 calls, 949 faults, 744,583 cases |
| The same, from seed 490408089 | 7baeb932 | 39 held, and `chaos` broke P27: 105,922 calls, 997 faults, 705,058 cases |
| 285 reproducers, on files, planners, clients, jobs, hosts and the protocol | 16987768 | 279 held. Six are stale, and held once answered |
| The other 99, on access, operators, histories and seeds | 7baeb932 | 95 held. Two are stale: one held once answered, and `three-peers-fail-a-job-that-one-proves` then ran out of time. `a-short-absence-fails-a-sound-job` and `revoked-machine-submits-through-one-peer` could not set their scenes. Those three are no passes |

**The missed deadline is open.** After 10% loss at 5 Mbit/s and two damaged disks, three of nine peers answered `no_quorum` on and off for up to 46 s of calm, so one could not show a new priority within 15 s.
The run had half a core, on a machine whose load was 240 to 465, so it may be [starvation](../bugs/starved-peers-refuse-for-too-long.md). But the traces show no stall of over 1.2 s in that time, and the transport had just changed (8511ab67).
One replay of `--seed 490408089 --runs 1 chaos` held on a quieter machine, which mends nothing.

`a-kml-descriptions-table-loses-letters` is newly stale, and needs `--dig all`: a class that only the row `*` prices is now asked about.

## Fuzzers and forgeries

| Check | Commit, first seed | Tried | Wrong |
|---|---|---|---|
| `fuzz_solver` and `fuzz_oracle` | 75fa91d0; 84100000, 84200000 | 1,853 files, 13,220 runs | 0 |
| Routes, rings and areas against a flow model in HiGHS, with certificates | e0a32154 and 75fa91d0; 9000, 19000, 30000, 40000 | 387 files | 0 |
| Doctored plans given to `check`, which must agree with a reading of its own | 75fa91d0 | 1,176, and 97 dearer ones with the optimum's certificate | 0 |
| Invented towns and provinces beside 0.5, as text and in pieces, with their bills and shares | 0dfa809c; 7000 | 80 maps | 0 |
| Files in pieces, from a writer made of the format's page alone | b3d709c7; 1000 | 200 sound, and 2,400 doctored under right hashes | The failure of rings above. Solver and checker never disagreed |
| `Half` rows nested up to 100,000 deep | e0a32154 | 3 | 0 |

Condensing, shared columns, `Half`, the grain of bounds and the seals of excerpts were read line by line, and no hole was found. No search for false prices was run against them.

## Schemas that `import` does not list

35 files of 121 features, each with one that is not there. They are model-written, mostly from memory: public code confirmed headings of only five, so some codes may not be the real ones.

| | Asked | Right unasked | Misread in silence |
|---|---|---|---|
| 0f3d04a4 | 21 | 2 | 12 |
| b3d709c7 | 23 | 2 | 10 |
| 7baeb932 | 23 | 2 | 10 |

Nine of the ten are sheets from unknown registers, which are taken row for row. The other is cable whose `source` says that it is a design. No layer of roads or sites was misread.

## The one break, played again

To tell starvation from the change to the transport (8511ab67), `chaos` was played from the same seed six more times, each on five cores of an otherwise idle machine: three times with 0f3d04a4, and three with 7baeb932. All six held.
That fits [the known limit of starved peers](../bugs/starved-peers-refuse-for-too-long.md), but does not show it: the two builds were not set side by side under load.
Beside busy loops the same seed later showed [a bug of the failure detector](../bugs/a-moved-peer-took-its-ghost-for-a-twin.md).
