# Throughput on real graphs

**Problem.** `throughput` failed on `real-large` with SteinLib's pieces and seed 971562566: 270 nodes a second for each
worker against 311, with all of them busy. Either crashes made the fleet slower, or the check could not tell.
All figures here are from real peers, 54 of them unless stated, on a machine with other heavy work.

**The check was wrong.** We took the record of a run with no fault, on a steady 22 cores, and logged in it crashes that killed nobody.
It failed, with 302 against 357.

**Crashes did not make nodes dearer** by more than runs differ anyway. Peers now trace each worker's nodes by part, with its CPU time.

| `real-large` | Nodes, millions | CPU seconds | Nodes for each |
|---|---|---|---|
| No faults, three runs | 1.29, 1.37, 1.31 | 2,050, 2,037, 1,794 | 628, 673, 729 |
| Its faults, four runs | 1.44, 1.43, 1.34, 1.36 | 2,151, 2,225, 1,980, 2,036 | 668, 643, 678, 666 |

The rate drifts for two reasons, with or without faults. Two of the ten parts cost five to ten times as much a node as the rest, and are mostly
searched last. And a worker that changes parts loses about a quarter of a CPU second. On the eight cheap parts, workers with 2 s of
practice make about 900 nodes a CPU second nearly to the end, while the mean falls below 700 as changes grow frequent. Crashes add such changes, most of them
in the first 20 s. The likely cause is that each new cursor starts its heuristics at full eagerness. That is not measured, and not changed.

## Options

Each option but the first prices nodes by a **control**: the same jobs on the same fleet, with no faults.

| Option | Result |
|---|---|
| Excuse a miss if the workers are busy (63c858c) | Looser: half the speed would pass |
| A price for each part | Our first guess. A run with no faults still drifts from 118 to 90, before its tail |
| A price for each part, at the same count of its nodes | Worse: 86 to 118 in one run. Prices rise near the end of the *job*, and a part's size varies by half |
| A price for each part and degree of practice (54f2cb0) | Flat to about 5%. But a few lucky nodes of a dear part earned twice their cost, and made a good window for a slow fleet |
| No part earns more than it cost | Looser whenever the control's machine was slower: all that is left is "the CPU was busy" |
| That cap at the run's own speed, no allowance for more changes of part than the control's, and a standard with neither limit (4d47f22) | On the records that shaped it, it caught all that the old check did, with one false alarm in 28. On new records it raised four in 12, since runs with no faults differ by up to a tenth in what changes of part cost them |
| **Two weighings, with the cap and without, each against its own standard. Changes of part may cost 6% more than the control's** (7bb6ff9) | The figures below. A separate review then withheld the 6% wherever the plain count falls short |
| **And the old check still binds, unless the control fails it at the same stage** (93be901) | Chosen, since a second review found the last still looser in 4 planted cases of 54. This catches 47 of them, and all 38 that the old check does |

The 90%, the 60 s, the windows, the faults and the seeds are the same. Without a control the check is the old one.

**The old check also had a blind spot.** These scenarios crash at once, so the standard was the upper quartile of the whole search, and a
fleet that never recovered set its own. Now the control's median counts too. The price is that both runs need the same cores, so
`scripts/check-promises` runs nothing beside them.

## Figures, from planted faults

The machine's cores were not steady, so each record's clock was rescaled to give the fleet 14, 18, 22 and 26. Then 15% of the nodes were taken out.
Of 40 cases, from ten pairs of a run and a control, these many failed. The design was chosen on the same records.

| Planted | Old check | New check | Old only |
|---|---|---|---|
| Nothing | 6 | 1 | |
| 15% of the peers idle, from the last restart on | 6 | 38 | 0 |
| The same, only from 35 to 62 s after it | 31 | 38 | 0 |
| Dearer nodes, from the last restart on | 7 | 30 | 0 |
| The same, from 35 to 62 s | 27 | 31 | 2 |
| Dearer, because workers keep changing parts, from the last restart on | 7 | 12 | 4 |
| The same, from 35 to 62 s | 27 | 15 | 14 |

**On records made afterwards it did less well.** A new run of seed 971562566 held at all four sizes, and at 26 cores the old check failed it.
But two controls judged by each other raised two false alarms in eight cases, and the old check none. Of the 72 planted faults in
these 12 cases the new check caught 39 and the old 25, four of which only the old one caught.

Two peers were also broken on purpose, and run. One slept 15% of the time (6 peers), and one burned 15% of its CPU time. Both fail the
new check, and pass the old. Seeds 971562566 and 2069573739 hold on 14 steady cores, but there the old check passes them too: the drift comes
into the 60 s only with more cores.

## Is it as strict?

Separate reviews planted slowdowns in real records, and twice found it weaker than the old check.

- **A slower control.** While no part could earn more than it cost, a control a quarter slower let dearer nodes pass down to 66% of the
  rate, where the old check failed at 95%. Now that fails at 93%.
- **Workers that keep changing parts.** That is also what a search does late with no fault. The 6% allowed for it hid 20 of the 42 such
  slowdowns, of 15%, that the old check caught. Withheld where the plain count falls short, it hid 10, and raised 5 alarms in 52 cases with nothing
  planted, against the old check's 7. The old check alone still caught up to 14 of 312 slowdowns, and the new one alone over 90.

So the old check binds too. Three pairs of a run and a control, recorded after the design was chosen, were rescaled to 14 and 20 cores and slowed by
13, 20 or 30% in each of three ways. With nothing planted, all six cases held under every check.

| Check | Of 54 slowdowns, caught | Caught only at bf72dd8 | As strict, wherever that check was right? |
|---|---|---|---|
| bf72dd8 | 38 | | |
| 031cee9: the weighing alone | 43 | 4, two of them of 20% | **No** |
| 93be901: the old check binds too, unless the control fails it at the same stage | 47 | 0 | **Yes** |

The old verdict is waived only where a run with no fault gets the same one. There the weighing alone decides, and if a control's CPU slows by a
quarter midway, workers that keep changing parts can pass at 76% of their rate.

## Wrong guesses

- **That the host was to blame.** At a load of 120 on 32 cores, seeds 756236340 and 2059198459 failed while nodes for each CPU second stayed between 790 and
  890, and the fleet's share fell from 15 cores to 5. That was true, and such scenarios now have the machine to themselves. But seed 971562566 failed
  on a steady 22 cores too, where a control drifts from 845 to 577.
- **That busy workers are an excuse.** Its first version had no floor at all, and let a graph that began later excuse a paced job.

## Limits

- It raises false alarms. Three of them involved the one control that took an eighth less CPU time
  than the others. We had no idle machine on which to see whether they remain.
- The same work took 12% more CPU time in one run than in the next, with the machine's other load. That can hide 15%, or raise an alarm.
  Against such a slow control, the peer that burns 15% passed both checks in another run.
- A run that loses cores to other programs fails, as it did before. Now so does one that has fewer than its control had.
- A crash that sends workers to a dearer part lowers the count of nodes, and passes.
- Parts are matched by their order, which is by size. Two plans that order them differently get each other's prices.
- A crash can fail the check only if 60 s of search follow with no link cut. In `real-small` the partition outlasts nearly every
  crash, and with generated pieces `real-large` ends too soon on 14 cores. Use `--published`.
