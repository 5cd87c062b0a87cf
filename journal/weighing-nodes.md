# Throughput on real graphs

**Problem.** Promise 5 was judged by nodes a second, and failed on graphs at 85% and 79%, with every worker busy. In one run the fall began before the fault.
Either crashes made the fleet slower, or the check could not tell. All figures here are from real peers, on a machine with other heavy work.

## The cause

**A node is no unit.** Peers now trace the work that the solver counts for each node, beside its CPU time. These are runs of ten glued graphs with **no fault**:

| | Work for each node, in thousands | Nodes for each CPU second, by part | Millions of work for each CPU second, by part |
|---|---|---|---|
| `real-small`, 6 peers, in steps of 10 s | 447 to 837 | 525 to 723 | 330 to 426 |
| `real-large`, 54 peers, in steps of 20 s | 605 to 914 | 339 to 591 | 359 to 378 |

The first column is counted, so no clock is in it. Nodes grow dearer and cheaper by half as workers reach other subtrees, which is far more than the promise's tenth. With SteinLib's
pieces, two of ten parts cost five to ten times as much a node as the rest, and are searched last. A record with no fault failed the old check once crashes that killed nobody were logged in it.

**Crashes do not make nodes dearer.** Three runs of `real-large` with no faults made 628, 673 and 729 nodes for each CPU second, and four with its faults 668, 643, 678 and 666.

**The machine is the rest.** A fixed loop on the same cores took from 85 to 116 ms of CPU time within one minute, and work for each CPU second moves about as much. No check can
take that out without also passing a fleet that is really slower.

## Options

| Option | Result |
|---|---|
| Excuse a miss if the workers are busy (63c858c) | Half the speed would pass |
| Price each part's nodes by a **control**, a run with no faults | A run with no faults still drifts from 118 to 90 |
| A price for each part and degree of practice, four weighings, and the plain count too unless the control fails it (93be901) | It caught 47 of 54 planted slowdowns, where nodes alone caught 38. But a run and its control have different plans, so it raised false alarms. It waived the count where the control fell, and could pass 76%. It took 250 lines |
| Count all of the solver's work | Not built. A worker that keeps changing parts would earn for the heuristics and trials that each new cursor repeats |
| **Count the work of the nodes alone** | Chosen. Idleness, a lack of cores, the checker, and all efforts on the side lower it |

The 90%, the 60 s, the windows, the faults and the seeds are the same, and on paced trees so are the figures. The control raises the standard where the first crash
comes before there is one. Otherwise a fleet that never recovered would set its own.

Planting slowdowns in records showed three more holes, which the old check had too.

- `real-lasting` did not last. Its cube of 9 dimensions was proved in 84 s on two cores, before any deadline, so it passed at 60% of its pace. It has 11 now, and fails unless it is still running at the deadline.
- A crash was excused if a link was cut within its 60 s. They now count from the heal.
- A crash during a long presolve had the side jobs' few nodes for its standard. It is now judged from the start of the search. That was our wrong guess for the first hole, and only a hand-made history shows it.

## What is shown

On two cores, `real-small` (seed 1555341813) and `real-lasting` (137999489) held, with 18 and 5 crashes and restarts judged, and none excused. The first was too slow there to end its job in time.
Then the work and the nodes after the last restart were cut to a share, and both checks judged the records.

| Caught at | 85% | 75% | 60% |
|---|---|---|---|
| `real-small` | Neither: the best of 16 windows counts, and the machine is that unsteady | Only by work | Only by work |
| `real-lasting` | Only by work | Both | Both |

`real-large`, with 54 peers, has since [held](runs/promise-checks.md#the-check-at-a2d687eb). On eight cores it had [failed at 80%](runs/promise-checks.md#past-checks) (seed 1120595177), and **the cause was the machine's speed**. After the faults its workers were always busy, and did as much work a second as the control's.
But work for each CPU second swung between 260 and 490 million in both runs. It did so in all three sites at once (correlations of 0.85 to 0.91, in steps of 5 s), and on different parts of the graph at once (0.91), which have only the cores in common.
Its first crash comes at once, so its standard is the upper quartile of that swing. The check is unchanged, and needs a machine that keeps its speed.

Later [runs with no fault](runs/pace-without-faults.md) found a second cause that moves all sites at once: every worker tried the other bounds at the same age.

## Nodes that a crash makes dearer

Counting work alone would pass a crash that left the fleet with a weaker bound. So where there is a control, a graph's nodes count for no more than they cost in the control's dearest window at the same stage,
which is within a tenth of its nodes. The four records with controls from the last check are judged as before.

## Limits

- Work that is done twice still counts, as nodes did. The simulator's `recovery` and the lab's `repeated_fraction` watch for that.
- Without a control, a node that a crash has made dearer cannot be told from one that is dear. `scripts/check-promises` plays one for each of its generated graphs.
- The bounds count their work differently, by up to a factor of four for a second. A peer [converts it by their measured rates](bugs/work-has-no-one-unit.md), which can hide a slowdown that comes with a change of bound.
- Presolve is not measured, and on real maps it is most of the job.
