# The last check of 0.6

A model that wrote none of the product's code made these, on builds of the profile `quick`.
**No answer, bound or plan of a solve was wrong, and nothing was lost.** Fleets that were short of processor missed deadlines, as those of 0.5 do. `import` misread six of 63 unlisted files, and reads them right now.

## At aa99bf85

The machine's load was 30 to 350, and the reproducers ran two to a core.

| Check | Result |
|---|---|
| The 40 parts, once each from seed 806742344, with upgrades from 0.5 | 104,809 calls, 918 faults and 691,768 cases. 37 held. P59 had no case, and the repeats that make 146 runs were not played |
| `upgrade` and `upgrade-in-faults` | Broke only P25: a ticket from before the upgrade gets 400, as is meant |
| `thin-links` | **Broke P20.** After the blackout of 54 peers a job took 17 s to be accepted, and reads were still refused at 15 s. Its three cores were all busy in 11 of those 15 s |
| The 384 reproducers | 371 held, nine of them with a stolen peer of this commit. The others follow |
| `fuzz_oracle`, from 84700000 and 84710000; `fuzz_solver`, from 84800000 | 936 and 518 files, and nothing wrong |
| Opening costs with a longest route, from 84900001 | 978 files, and nothing wrong |
| The simulator, from 28410000000 | 5,000 seeds held before it was stopped |

| Reproducer | |
|---|---|
| `two-foundings-at-once` | **Showed.** It held on two cores of its own, as 0.5 did. With both builds' 30 peers on the same two cores, both showed: five to ten rival foundings, and after six deaths an acknowledged job was refused for 45 s. Whether it returns without `recover` is not known, since the script keeps no record |
| `refill-of-real-files-outlasts-fifteen-seconds` | Its jobs were not taken on shared cores. It held on its own. So it was with `sites-replaced-in-turn-lose-jobs` at c709ed7b. In that one's scene on crowded cores, 0.5 took 45 of 100 jobs, and this build 58 |
| `a-remembered-seed-is-not-dialled` | Its control failed: see below |
| [The eight that meet a question](third-check-of-0.6.md#the-reproducers-of-older-bugs) | Stale. All held at bde16738 once answered, and seven here. `three-peers-fail-a-job-that-one-proves` was stopped for lack of time |
| `retry-of-rounded-prizes-makes-a-twin`, `a-short-absence-fails-a-sound-job` | Stale: they cannot set their scenes |

`fuzz_oracle` crashes on an answer that has no tree yet. A mended copy met two, with seeds 84500836 and 84700101: a dozen techniques off, and one second. 0.5 gives the same on the first.
At 44b22b49, `fuzz_solver` found nothing wrong in 648 files. But one run of seed 84600495 took 3.3 s, and 0.06 s when it was repeated. The cause is not known.

## The two breaks of the third check

Each was played with 0.5 and with 80ce878d at the same time, from the seed that had broken.

**`pace-graph` measured the host.** Both fleets shared four cores with a fixed loop, and both held. These are ten-second windows, and the crashes came at 55 s.

| From, in seconds | 0 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 90 | 100 | 110 | 120 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.6, millions of work in a processor second | 451 | 383 | 339 | 261 | 296 | 312 | 366 | 413 | 430 | 395 | 385 | 347 | 357 |
| 0.5 | 465 | 391 | 321 | 304 | 327 | 380 | 369 | 421 | 399 | 394 | 379 | 358 | 357 |
| The loop's rounds in a processor second | 153 | 139 | 135 | 130 | 133 | 125 | 142 | 174 | 172 | 162 | 143 | 140 | 135 |

The two builds correlate at 0.88, and 0.6 with the loop at 0.80. The loop alone varied by 28%, where P14 allows 10. The run that broke had gone from 389 to 509 and back to 372, with its workers busy throughout, so its standard was taken in a fast spell.
That is an inference, since that run had no loop beside it. On a shared host, run one.

**`thin-links` was starved.** With 54 peers on two cores, both builds broke P20 after the blackout, and 0.5 broke P21 too. From the restart on, neither had an idle core for 78 s. That is [the known limit](../bugs/starved-peers-refuse-for-too-long.md).

## The four verdicts that were in doubt

| | Played at 80ce878d | Verdict |
|---|---|---|
| `deaths-keep-a-map-from-ending` | A job of 20 s was proved in 40 s, through three deaths. It also held at c709ed7b | Fixed. It takes its pace from a control, so a machine that slows afterwards fails it |
| `a-remembered-seed-is-not-dialled` | On its one core, which had no idle time after either blackout, the last peer waited 12 to 19 s, and it showed in three runs of four. 0.5 beside it waited 12 and 16 s. On two cores it was 4 to 6 s in four runs | Fixed. What shows is starvation: the script needs two cores |
| `a-short-absence-fails-a-sound-job` | Its two sick peers never abort, so the scene cannot form | Stale. `the_one_well_peer_may_be_away_for_two_minutes_however_often_the_others_have_failed` is stricter, but simulated: two absences of 110 s for one of 15 |
| `sites-wiped-in-turn`, seed 982303688 | It held, on three cores of which none was idle for 52 s of 136 | Starvation fits, as for `thin-links`. The record that broke is gone, so it is not shown |

## A loss at the peak

`scripts/check-promises peaks` is new. Six peers get a country of 400,000 premises, a town with capacities, one with opening costs and a longest route, and 1,000 towns of which half are protected, among small jobs with each rule.
While all four run, the busiest peer's data centre is wiped, and the other two must finish the country. In a second fleet the country has a longest route, all but one peer are wiped, and an operator runs `recover`. The survivor is never the busiest.
The judge is that of the earlier checks. The links are not slowed.

**No answer was wrong, went back or was lost** in three runs, of 740, 823 and 863 checks, at 80ce878d, 80ce878d and bde16738. But those were drafts whose towns were too easy. The first did not ask whether they still ran.
In the other two the town with opening costs had been proved before three of the four losses, which fails the run. A town that `solve` proves in ten seconds is now drawn again.
In that form, at aa99bf85, all four ran through the loss of the data centre and ended. The run was stopped before its second fleet, so it gave no verdict: **the check has not yet passed as it stands.**

## Forgeries

| Check | Commit, first seed | Tried | Wrong |
|---|---|---|---|
| Opening costs with a longest route, by `solve` and `check`, against every forest | 80ce878d; 84000001 | 654 files, in 419 of which the limit changes the optimum | 0 |
| Certificates of routes, rings, areas, capacities and gates, with bytes of their unpacked records changed, also in nested ones | 80ce878d; 84100001 | 7,320, of which 2,316 were for a dearer plan. About half were rejected as malformed | No false one passed, and none made a panic or a hang |
| Weighted route cuts, against every simple route | c709ed7b; 84300001 | 2,239 whose margin is one too high. Of 1,592 at the lightest route's weight, 1,565 passed | 0 |
| Doctored plans, checked piece by piece, as text, and by the outside judge | bde16738; 84400001 | 1,920, of which 374 are valid | 0. The judge lets one cycle pass that both refuse |
| The simulator | c709ed7b; 8400000, 18400000000, 28400000000 | 6,000 seeds from each | 0 |

## What was stored, and installing

The builds of 0.2, 0.3 and 0.5 each imported two invented towns and two requests on Andorra. They wrote answers, plans, certificates, saved runs, three peers' disks with proved, stopped and running jobs, and exports.
80ce878d opened them all, with the same costs, edges and bounds: 152 of 153 checks. The other is that a saved run of 0.2 starts its bound again, as the manual says. No build of 0.4 was at hand, so only its stored files in the repository test that one.

At 4458b589, `pip install "git+file://…#subdirectory=python"` took 36 minutes of processor. That install, and its wheel in a second environment, each solved a graph from Python and a town with a certificate, outside the checkout and with no `PATH` for Python.

## Schemas that `import` does not list

Each file has about 600 features, of which 6% are not there. They were written by GDAL in five formats. Public code confirmed headings of five. The others are from memory or invented, and many are cut down to an id and the telling column.
Where `import` asked, the telling column had to be among its questions or be read as a status, and the answer had to give the optimum of the file without those features.

| | Files | Right | Misread |
|---|---|---|---|
| 80ce878d | 36 | 33 | Days as Excel counts them; a year of demolition; and dates in milliseconds, where an answer that matched no row was accepted. 0443ceea mends all three |
| bde16738, new files | 27 | 24 | Dates in milliseconds under a heading without `date`: `Expire`, `mise_en_service` and `aanlegdatum`. 7283d280 mends them, and no new files were tried after it |

The first were GRIP4, DNIT's SNV, Flanders' Wegenregister, BDOT10k, Canada's NRN, swissTLM3D, Digiroad, Elveg, NWB, NAVSTREETS, MultiNet, INSPIRE, ATKIS, Vicmap, MGCP, New York's footprints, GWR, Catastro, LINZ, RÚIAN, NAD, BeSt, Matrikkelen, DAR, IMKL, MUDDI, Esri's utility network, Orange's PIT and SINFI.
The second were GeoDanmark, ZABAGED, IGR-RT, GIP, ETAK, TOP10NL, NG911, MVUM, HPMS, EuroRegionalMap, Lantmäteriet, N13, LINZ's buildings, ALKIS, BBR, Ryhti, CNEFE, Chicago's footprints, the Infrastrukturatlas, Openreach and IQGeo.

## As a newcomer

The commands of the three examples and of the bid ran as printed, in a copy of the scripts and examples at 3f1b6804. Lauf then went from its OpenStreetMap extract and buildings to a business case, with three candidate exchanges, by the guide alone.
One thing had to be looked up: where a single candidate opens, only the GeoPackage said which. And after a built plan, `compare` called the next quarter a saving, and the bill divided all existing metres by the one new site. e5ef03be mends these.
Where drops overlap, the metres of `compare` still need not add up: by 95 m of 13,116 in the first example. Its costs do.

[The verdicts on changed tests](../replaced-tests.md#after-9fd6a4af) are with the others.
