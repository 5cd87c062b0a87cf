# A country's proof, at full size

**Ten million premises were proved in 12 minutes on 888 cores, while 34 machines lost their power and their disks.** That is one run, on a fresh seed. **The quarter is no faster.**

**The questions.** One machine now proves a million premises. Ten million need more memory and more cores than it has, so only separate machines can say:

1. Are ten million premises proved on 900 cores while machines die, and what do they wait for?
2. What do they take from the files to a plan, with no route over 20 km?
3. What is the worst of five quarters?

The [method](../where-the-time-goes.md#method) is that of the earlier runs, on 111 machines of eight cores. A random machine was wiped about every 20 s, and every 10 s in the first four quarters. The three that the client knew were spared, and one of those was the planner.
The machines differ in speed by up to a factor of two. All of it took 460 core-hours.

| | 0.6 | Target | Now | |
|---|---|---|---|---|
| Dense towns, on eight threads | 2 of 12 proved in 60 s | 60 s | All 12 in 9 to 38 s. The 17 of the census in 4 to 46 s, and one in **61** | Met, but for one |
| The slowest on 30 peers with deaths, against one thread | | 10 times | **1.2 to 1.3 times** | Missed |
| A million premises on 32 cores | Never proved | 300 s | 65, 71, 78, 112 and 153 s. **A sixth was open at 300** | Five of six |
| Ten million to 0.01% | 339 s on 144 cores | 100 s | **200 s**, and about 275 on 144 cores | Missed |
| Their proof | Never | 30 minutes | 713 s | Met |
| With a longest route, from files to plan at 0.3% | 386 s | 240 s | 220 s | Met |
| The worst of five quarters | 42.5 s, of four | 12 s | **27.7 s** | Missed |

## Ten million premises with no rule

The build is 8b1e5165. **The limit is about 55 s.** The solver took 34,000 thread-seconds, which 888 cores could do in 38 s once the file is checked. The file needs 31 s on two links.

| Seconds from `submit` | One step: typical, slowest 1% | Machines done: half, 90%, last |
|---|---|---|
| Uploaded at 4, checked at 14, and acknowledged at 53 | | |
| The first of 1,995 areas is posted at 49 | | |
| Tasks, 36,233 of them | 0.01, 10.2 | 135, 296, **644** |
| The gap is 0.02% at 105, 0.01% at 200, and 0.001% at 280 | | |
| The bound meets the cost at 644 | | |
| The job ends at 700, and the client has the answer at 713 | | |

| Live threads | Until 215 s | In all |
|---|---|---|
| Computing: the solver | 12.8% | 5.4% |
| Computing: reading files, and all else | 0.3% | 0.2% |
| Sending, and on disk | 0.6%, 0.2% | 0.4%, 0.1% |
| Waiting beside its machine's planner or tasks | 13.3% | 6.6% |
| Waiting on a machine with no work | **72.8%** | **87.3%** |

**Why the last were last: more work, on one machine each.** Only 24 areas were open at 100 s, two at 360 and one from 480. Conflicts at their borders had merged the capital into areas of 200,000 to 389,000 sites.
Most of those began again from nothing at least once, when their borders changed. The largest began at 200 s, and took its machine 444 s.

The 56 s from the last bound to the end are the planner's, and were not profiled. Its deputy had lost power 3 s before. By 490 s the largest peer had peaked at 13 GB, and the median one at 1.
1,600 MB crossed between sites, where two copies are 763 and wiped machines fetched more.

The plan passed `check`. No certificate was kept, so the bound is the one that the fleet's checker passed.

**On 18 machines first.** An earlier build, with no deaths, had 0.01% at about 275 s. At its limit of 700 s four areas were open, by 1,120 in 17.5 billion. Its bounds enclose the optimum that was proved later.
It showed that [cities began again on other machines](../proving-a-country.md#ten-million-on-18-machines). At full size 147 of 616 later attempts still did.

## With no route over 20 km

The build is db190197. The plan was 0.299% open, and passed `check` in 8 s more.

| Seconds from the start of `import` | 0.6 | Now |
|---|---|---|
| Imported | 108 | 60 |
| Acknowledged | 207 | 130 |
| The job ends, at 0.3% | 253 | About 162 |
| The GeoPackage, the bill and the answer are written | 386 | **220** |

The two runs had other countries and other machines, and 0.6's lost its planner. In processor time [the import and the drawing gained 30 and 27%](../a-countrys-head.md), so part of this is a faster client.

## Five quarters

One fresh quarter ran five times on db190197, and was forgotten between the runs. Its files pack to 47.5 MB, so the limit is 3.9 s. The trees did not go through `check`.

| Seconds | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Acknowledged | 8.6 | 7.2 | 8.7 | 7.2 | 7.5 |
| 36 maps proved | 8.6 | 9.6 | 10.0 | 8.4 | 7.3 |
| All 40 | 18.7 | 20.9 | 21.5 | 22.3 | **27.7** |
| `drops-demanding`, of its own | 13.4 | 19.2 | 20.1 | 21.0 | 26.3 |

Until 90% of the fifth run's jobs had ended, threads computed 7.3% of the time, sent 2.4%, were on disk 1.6%, and waited 89%. Its last map was one LP on five cores, with 5 s of tasks for others.

**These are slower than 0.6's 13 to 18 s, with its one 42.5, and we do not know why.** The maps are of another seed, and 0.6 did not run this quarter on the fleet.
Alone on three of the machines, that map took 12.2, 11.0 and 15.7 s with 0.6, and 12.3, 11.4 and 19.0 now.

## The census

The [17 towns](../proving-a-country.md#a-census) of 15,000 to 70,000 sites that had stayed open were submitted together, with no deaths, on db190197. Fourteen were proved in 4 to 27 s, two in 46, and one in 61.
The solver had been tuned on some of them.

## On 32 cores, in turn with 0.6

The machine was idle, and every tree passed `check`. Each country ran once with each build.

| A fresh million | 0.01%, with 0.6 | 0.01% | The proof |
|---|---|---|---|
| Three on 1f650f8a | 29, 30, 31 | 25, 32, 30 | 78, **open at 300**, 112 |
| Three on db190197 | 27, 29, not in 100 | 21, 22, 77 | 71, 65, 153 |

They took 6.2 to 8.4 GiB, and kept 14 to 21 cores busy. The open one waited for an area of 141,557 sites, by 363 in 1.85 billion. It was not run on the later build.

| Eight threads, on e96d06cc | 0.6, in 60 s | Seconds to the proof |
|---|---|---|
| `town-15000`, and renumbered twice | All open | 13.7, 20.7, 29.1 |
| `town-29000`, and renumbered twice | One proved | 12.6, 13.3, 14.1 |
| Six fresh areas of 29,000 to 45,000 sites | One proved | 9.0 to 37.9 |

About four of the eight cores were busy. On db190197 `town-15000` took 49 to 51 s on one thread, and 38 to 44 on 30 peers with deaths.

**The rule that no map gets 5% slower is missed.** 338 files ran on one thread, three times each. The host was busy in 0.6's first two runs, so these are of the third.

| Shifted mean, s | `pace` | `fibre` | `branching` | `tariffs` | `country` | `stalls` |
|---|---|---|---|---|---|---|
| 0.6 | 0.158 | 1.51 | 1.43 | 2.00 | 5.17 | 3.12 |
| e96d06cc | 0.162 | 1.51 | 1.43 | 1.89 | 5.15 | **3.30** |

`towers-600` fell from 14 s to 3.7 and `area-18000` from 16 to 9, but `towers-900` rose from 2.4 to 4.3.
On a crowded machine and a later build, `area-31000` took 16 to 46% longer, `leipzig-drops` about 20%, and `aachen-reach100` 16 to 56%. No cause was found.

## What stands in the way

| Of | What | The measurement |
|---|---|---|
| A country's proof, sooner | An area has one machine, and conflicts merge a capital into a few | One area of 389,000 sites took 444 of the 713 s |
| 0.01% in 100 s | The planner's opening, the largest areas' first attempts, and a second start for each whose border changes | 49 s, 38 to 47 s, and 23 to 52 s |
| A town on many machines | It is [the rounds of one LP](../leaves-as-tasks.md), and hardly a search | Two of 30 threads were busy |
| A quarter in 12 s | One LP on a fine mesh, [which cannot leave its machine](../root-threads.md) | `drops-demanding` takes 70 processor seconds, on five cores |
| Its acknowledgement | The links, on which the largest file crosses last | 7.2 to 8.7 s |
