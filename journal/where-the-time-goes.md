# Where the time goes

Four runs on 900 cores, each with its limit, its phases and its tail. [What stands in the way](#what-stands-in-the-way) is at the end. [A fifth run](runs/proving-a-country.md) proved ten million premises, and has the newer tables.

**The questions.** On 32 cores the quarter's 40 jobs share four machines' worth of cores with the client and the links, and a country has one machine's memory. So only separate machines can say:

1. What part of a quarter's time on 900 cores is the upload, the links, the placing of jobs, the slowest map and the acknowledgement?
2. What does a country of two million premises or more wait for, and what breaks first?

## Method

111 virtual machines of eight EPYC cores and 32 GiB each ran one peer, in three sites of 37. Between two sites there were 60 ms and 50 Mbit/s each way, for the whole site. The client had a machine of its own in the first site,
and ran `gridwise submit FILE... --wait`. Time 0 is that command's start. About every 10 s a random machine lost power, and its peer started again 3 s later. The three that the client knew were spared. Most victims were idle.

The build had no link-time optimisation. Traffic passed through tunnels, which use the machines' own cores. One small solve took 0.37 to 1.07 s on the different machines, and 0.63 on the median one.
Every tree passed `gridwise check`. The tables are from [`gridwise lab time`](../crates/lab/README.md#where-the-time-goes).

A **real quarter** is 20 invented maps of 6,000 towns on a fresh seed, and 20 requests on Aachen, Andorra and Lauf with each tariff changed by up to a quarter. The solver was tuned on those kinds and cities.

## A quarter, at 2905a8a0

**It took 15.7, 16.3 and 13.2 s on three seeds, and the limit is 3.9 s.**

The limit is the links'. A job is acknowledged once a second site has its file. The 40 files pack to 47.4 MB, which leave the first site over two links of 50 Mbit/s in 3.8 s, and two round trips follow.
All the computing, 520 to 710 core-seconds, would take the 888 cores 0.8 s beside that.

Seconds from the command, in the slowest of the three runs. The last column has the other two.

| Phase | One step: typical, slowest 1% | Jobs done: half, 90%, last | Machines done: half, 90%, last | The last, in the other runs |
|---|---|---|---|---|
| The client checks, packs and uploads | 0.17, 0.42 | 1.0, 1.1, 1.2 | | 2.4, 1.3 |
| The first peer checks | 0.07, 0.64 | 1.1, 1.3, 1.5 | | 3.2, 1.7 |
| The job is acknowledged | 1.6, 5.9 | 2.6, 5.6, **7.0** | | 10.2, 7.6 |
| The file is on a disk | 0.01, 0.05 | 4.7, 7.4, 8.5 | 7.3, 8.1, 8.5 (111) | 11.6, 11.4 |
| A file or a plan is parsed | 0.04, 0.61 | 4.4, 8.0, 16.4 | 5.6, 16.3, 16.4 (54) | 15.8, 13.3 |
| The job waits for a solver | 0.24, 1.06 | 1.3, 1.6, 2.5 | | 4.2, 2.5 |
| Presolve, with the root's LP | 1.7, **14.5** | 3.0, 7.1, **16.5** | 3.8, 15.2, 16.5 (36) | 15.8, 14.0 |
| Its tasks, 1,381 of them | 0.07, 0.91 | 2.0, 5.4, 7.6 | 4.5, 6.1, 7.6 (38) | 8.9, 6.9 |
| Search | No map needed any | | | |
| The optimum is acknowledged | 0.11, 1.31 | 3.4, **7.0, 16.3** | | 15.6, 13.2 |
| `status --json` of a job meanwhile | 0.22, 0.50 | | | |

| Live threads | Until 90% of the jobs, 7.0 s | In the other runs | Thread-seconds in the tail |
|---|---|---|---|
| Computing: the solver | 6.0% | 5.4, 5.4 | 138 |
| Computing: reading files, and all else | 1.3% | 1.6, 1.3 | 26 |
| Sending: the protocol's thread | 2.2% | 1.9, 2.1 | 41 |
| On disk | 2.0% | 1.6, 2.1 | 14 |
| Waiting for the file of its presolve | 0.8% | 0.9, 1.0 | 0 |
| Waiting beside its machine's presolve | 7.3% | 6.5, 7.4 | 152 |
| Waiting beside its machine's tasks | 1.9% | 1.8, 1.7 | 2 |
| Waiting on a machine with no work | **78.5%** | 80.4, 79.0 | 7,829 |

**Why the last were last: more work, on one machine.** The tail is 5.6 to 9.3 s. No death was in it.

| Map | Its presolve, s, in the three runs | Cores that it used, of 8 | Tasks for others |
|---|---|---|---|
| `drops-demanding` | 11.6, 14.6, 11.3 | 4.1 to 4.4 | None |
| `optional-demanding` | 9.5, 13.3, 8.2 | 3.6 to 4.2 | None |
| `aachen-reach100` | 11.6, 10.4, under 7 | 3.5 to 3.9 | Two, of 0.03 s |

Each is one cut LP, which keeps half of one machine busy while a hundred have nothing to do. A [standby](standby.md) began on most of the meshes 7 to 10 s into their presolves, and never won.
The last machines were not the slow ones: their small solve took 0.40 to 0.81 s.

**Up to the 90% the links decide.** The first site sent 60 to 85 Mbit/s of the 100 that it has, and about a fifth more bytes than the files have. In the first run the peers had just started, and it sent only 45 to 70.
Four or five maps that were solved by then waited 1 to 2 s for their files to cross.

**The quarter of `scripts/bench` is much harder.** On seed 5814 it was acknowledged after 4.3 s, and half was proved after 3.3. But `city4-reach200` took 30 s, and `wayleaves`, `city2-reach200`, `city3-reach200` and `city4-reach100` were
unproved at the limit of 45 s. Each was again one presolve on 3.3 to 4.4 cores.

## A country, at 2905a8a0

**Two million premises had no lower bound after 229 s, and eight million were refused.** The request is an invented country in which every premise is served, with one exchange for every few thousand.

The limit for two million is about 6 s. Its 957 MB pack to 66.6, which take 5.3 s on two links. At the 2 ms a premise that an area takes alone, the 888 cores need 4.5 s beside that.

| Phase | Seconds | Done at | |
|---|---|---|---|
| The client packs and uploads | 4.9 | 4.9 | |
| The first peer checks | 12.5 | 17.4 | On 1.3 cores |
| It parses the file again, to solve it | 9.9 | 27.3 | A parse of over an eighth of the memory is not kept |
| The job is acknowledged | 20.3 | 37.8 | The links still carried the plans of the four stopped jobs above, so this is too high |
| The file is on a disk: half, 90% and all machines | | 43.7, 57.8, 64.7 | |
| A keeper or a gateway parses it: typical, and slowest | 13.4, 17.3 | | 25 times, in 4 to 5 GB each |
| 19,174 tasks: typical, slowest 1%, and longest | 0.06, 2.8, 12.2 | Never | 7,031 s in all, on every machine |
| A first tree is shown, and a better one | | 40, 54 | The next came at 230 |
| `status --json`: typical, and slowest | 5.1, 8.2 | | It lists all the tree's edges |

| Live threads, until the limit | |
|---|---|
| Computing: the solver, and all else | 3.7%, 0.8% |
| Sending, and on disk | 0.3%, 0.1% |
| Waiting beside a presolve, and beside too few tasks | 1.0%, 3.5% |
| Waiting on a machine with no work | **90.6%** |

**They wait for the planner.** Over any 10 s at most 84 tasks ran at once, on 888 threads. From 80 to 210 s it was 16 to 34, none of them outside the planner's site, while the planner used three to four cores and its protocol's thread a tenth of one.
So the links and the messages were idle, and what is missing is tasks that are ready: the first round never ended. Two deputies repeated the planner's own work, in 7 and 8 GB.

Eight million premises import in 108 s on eight cores, to 3.9 GB. After 22 s the fleet refuses them: reading the file takes 22.1 GB, and a peer with `--memory 28G` has 21.5 for jobs.

## What was changed after the first run

**The slowest maps leave half of their machine idle, so that came first.** Eight threads were run on two cores under `perf`. A fair scheduler slows all that can run alike, so each sample, divided by the threads that ran in the same 50 ms,
gives its share of the time on eight free cores. For `drops-demanding` that predicted 4.6 busy cores, and the machines had shown 4.1 to 4.4.

| Seconds of eight free cores, in one run each | `drops-demanding` | `optional-demanding` |
|---|---|---|
| Before the LP, on one to three threads | 1.8 | 1.8 |
| **Two drafts, on one thread** | 1.3 | 1.2 |
| The LP's rounds, on six or seven | 4.4 | 3.7 |
| The endgame and the last check | 0.6 | 0.7 |

| Change | What it gained by itself |
|---|---|
| **A large root is saved beside its search.** The search only copies its rows' pointers. Another thread checks the notes, numbers the rows and compresses them, and the draft follows a turn later | The drafts' stalls went from 1.3 s to about 0.2 in that profile. It takes three threads, since the last dual is then checked twice |
| A witness's sinks are shared out one by one. A few have nearly all the work | It stood for 0.2 s of the profile, and was not timed alone |
| **[The links' window follows what they deliver](transport.md#stray-losses)** | Little on a clean link. 5.1 s for 18.7 on one that loses a packet in a thousand |

The first two together, on 32 idle cores as four solves of eight threads each: both meshes on three seeds took 67.8, 66.3 and 75.0 s in all before, and 67.5, 56.0 and 60.2 after, in alternate runs (7b9d7909 and the commits on it).
So the gain is about a tenth, and one pair showed none. The reach maps did not change. The price is a draft that is a second or two older when a planner dies.

**A wrong guess.** At first only drafts that merely saved a root waited for the other thread. But the first and dearest draft also has the reductions' news, and so still stopped everything.

**Tried, and not kept: a batch's light files go abroad first.** The largest files are the last to be read, and find only the keepers and gateways left at home, which parse and pass on every file.
In the first run eleven maps ran on both kinds of machine, and took 1.17 times as long on those as a median, from 0.8 to 3.3. The second run's build sent files of up to 512 KiB abroad, by one more key in `schedule/placement.rs`.
It was not timed alone, and it goes against a test of the simulator, by which a batch fills its own site first.

**Not built: a second seed for each slow map from the start.** `aachen-reach100` takes 5.7 to 11.9 s by its seed alone, so the better of two would gain. But nothing says which maps are slow until the others have ended, 3 s in.
And in their own site there is no idle machine before that.

**On 30 peers of one thread,** with shaped links and a peer wiped every 10 s, a real quarter was proved in each of six runs with a limit of 45 s a job, three before those changes and three after.
`optional-demanding` took 32 to 37 s in both, so **the target of 30 s is missed**. That is one thread's time for its LP.

## The second run

**The questions.** Since the first run areas have been rewritten, and a large file travels in pieces. Does the fleet now bound ten million premises, what does it wait for, and what does its planner's death cost? And what is left of a quarter's tail?

The build is 691a06b7 with the changes above, and with the placement that was not kept. The method and the quarter's seeds are the same. **The machines were not:** some lacked AVX-512, the client's among them, and the small solve took 0.41 to 1.36 s.
So the two runs cannot show a gain of a tenth.

### A quarter

**It took 18.4, 15.8 and 15.5 s, against a limit of 3.9 and a target of 10.** All 120 trees passed `check`.

| Jobs done: half, 90%, last | First seed | Second | Third |
|---|---|---|---|
| Uploaded and checked | 2.0, 2.8, 3.6 | 1.5, 2.3, 2.8 | 1.6, 2.1, 2.3 |
| The job is acknowledged | 3.7, 6.5, **8.5** | 3.2, 5.4, **7.6** | 3.9, 6.1, **7.4** |
| All files are on a machine's disk, by machines | 8.6, 9.6, 13.0 | 7.7, 8.4, 13.7 | 7.9, 9.0, 12.9 |
| A solver has begun | 2.3, 3.6, 4.7 | 2.2, 3.1, 4.0 | 2.5, 3.6, 5.0 |
| Tasks | 3.2, 8.4, 10.4 | 2.9, 8.1, 9.2 | 3.3, 7.8, 9.0 |
| The optimum is acknowledged | 4.6, 10.3, **18.3** | 4.8, 9.9, **15.7** | 5.2, 9.2, **15.4** |
| A read, by `status`: typical, slowest 1% | 0.20, 0.59 | 0.20, 0.46 | 0.20, 0.91 |
| Until the 90%: computing, sending, on disk | 8.2, 2.2, 1.5% | 7.2, 2.1, 1.5% | 7.0, 2.2, 1.6% |
| Waiting: for a file, beside work, with no work | 1.4, 8.8, 78% | 2.0, 8.0, 79% | 2.4, 7.8, 79% |
| The last map: its seconds, and its cores | `lauf-reach200`: 15.7, 3.3 | `drops-demanding`: 12.9, 5.2 | `drops-demanding`: 11.8, 4.8 |

`drops-demanding` now keeps 4.8 to 5.2 cores busy, for 4.1 to 4.4, and took 10.5 to 12.9 s for 11.3 to 14.6. But everything before the solver was slower: the last check ended up to 1.3 s later.
`lauf-reach200` had taken 6.2 s in the first run, on the same file but for its import. The links carried 80 to 93 Mbit/s from the third second on, also on the fresh fleet.

### Countries

**Ten million premises are now taken, and were 8.8% open after 295 s. The target is 0.01%.** That bound was there when the job was acknowledged, and never moved. The file had been used for tuning. No tree of these two was checked.

The limit is the links' again: 31 s for the 392 MB of ten million, and 6.3 s for the 78 MB of two. One machine needs about 700 core-seconds a million to reach 0.1%, which is 8 s here for ten.

| Seconds from the command | Two million, stopped at 75 s | Ten million, stopped at 295 s |
|---|---|---|
| Uploaded, checked, and its solver has begun | 1.3, 5.1, 5.2 | 7.3, 22.6, 22.8 |
| The job is acknowledged, and a first gap is shown | **29**, 6.5% | **158**, 8.8% |
| The file is on a disk: half, 90% and all machines | 38, 41, 45 | 210, 240, 291 |
| Tasks, and one's seconds: typical, slowest 1%, longest | 2,091: 0.03, 6.9, **46** | 13,987: 0.05, 21, **83** |
| A machine's last task ends: half, 90%, last | 15, 32, still running | Still running |
| Computing, sending, on disk | 2.9, 0.4, 0.1% | 8.0, 0.6, 0.2% |
| Waiting: beside work, and with no work | 4.7, **92%** | 10.7, **80%** |
| MB between sites, and against two copies | 188, 1.2 times | 1,751, 2.2 times |
| The planner's peak memory | 7.7 GB | 19 GB |

- **The round waits for its last areas.** Of two million, no task began after 26 s, and from 40 s on two were running. Of ten million, 19 tasks began between 135 and 195 s, while the running ones fell from 17 to 7. The bound waits for all of them.
- **A gap of 6 to 9% is probably that of a first round that was too short.** That build guessed a round's time from the total work over 900 threads, which left large areas a few seconds. [It now counts the largest area](towns-as-areas.md), and has not run on these machines.
- **The acknowledgement takes five times its limit.** From 45 to 155 s the first site sent 57 to 109 Mbit/s, which is three copies of the file. Its tasks' blocks share the links with it, and the traces do not tell them apart.
- **The planner lost power at 208 s.** Its deputy claimed the job 1.5 s later, and 2,400 tasks began in the next 15 s, which is about the number of areas. The round had not ended 85 s later.
  Two more machines began to presolve, in 16 and 20 GB, and one peer ran short of memory and restarted its workers.
- Half of the machines peaked under 0.9 GB, counting the quarters before.

## The third run

**The questions.** Tasks are now [paced by their links](feeding-a-fleet.md), and both planners have been rewritten. What do ten million premises take on 900 cores, with and without a longest route, from the files to the plan, while machines die? And what do they wait for?

### First, on 12 and 18 machines

These were to find faults, in 52 core-hours. The links and machines were as above, and the country had been used for tuning. Each row is one run, in seconds from `submit`.

| Build | Request | Checked | Acknowledged | Gaps | Fault |
|---|---|---|---|---|---|
| Rounds of areas, with tasks paced | No rule | 23 | 88 | 0.19% at 180, 0.14% at 222 | The planner lost power at 137 s. No task ran again |
| The same | 20 km | 54 | 106, with some pieces there already | None | The planner ran short of memory in its first pass, at 23 GB |
| 76965f22, with the file on two links | 20 km | 41 | 89 | 1.3% at 108, 0.55% at 132, 0.35% at 204, 0.307% at 352 | The planner's whole site was killed at 219 s |
| 5aec6820, with the same | No rule | 19 | **56** | 0.12% at 140, 0.053% at 218, 0.030% at 282 | The planner lost power at 171 s |

- **A site's death cost about 90 s.** It was noticed in 2.4 s, and no read was refused. The successor posted its first task after 49 s, of which the parse is 33, and then repeated one pass. That is within promise 5's minute, and under half of the job's time.
- **Beside a country,** 124 small jobs were each proved within 0.5 s, and `status` took 0.27 s, or 0.7 at the slowest. A slow one is the first after a new tree. The targets are 1 and 0.3.
- **2,000 uneven maps,** of 60 to 6,000 towns, were all proved 28 s after one `submit`. That is about 160 core-seconds of work, so the fleet was nearly idle. One peer takes them in at 72 a second.

They showed three faults, which were mended before the run at full size.

| Fault | Seen | Mend |
|---|---|---|
| Short tasks were queued behind wide ones | Windows of 2 s took 9 to 11 | A helper's queue counts only the threads that no wide task has |
| A deputy waited for 113 s within its first step, for outputs that had gone with the first bookmark | Its takeover cost 26 s | It starts again from that bookmark |
| What a parse had filled was counted twice, as promised and as held | A new deputy stopped its workers at 10 GB of 23, and refused a small job | The promise shrinks as the process grows. This may have been the second run's shortage too |

### At full size

The machines and links are those of the other runs, and the seeds are fresh. About every 20 s a random machine of the planner's site lost power and its disk. The client had eight cores. **Each figure is one run,** and no plan went through `check`.

**With no route over 20 km, ten million premises took 461 s from the files to the GeoPackage, at 0.3%. The target is 600.** That is the sum of three stages that were timed apart, because the client hung (below). The build is 5d36e515.

| Stage | Seconds | |
|---|---|---|
| `import` | 118 | On the client |
| From `submit` to the job's end at 0.3% | 201 | Checked at 46 s. Passes ended at 86, 105 and 120 s, where the planner lost power and its disk. No deputy took over, so a gateway parsed the file, and repeated a pass from 162 s |
| `result --gpkg` | 142 | With the download and the parse, which `--wait` would have done meanwhile. It wrote 5.8 GB |

**With no rule they were 0.026% open after five minutes. The target of 0.01% is missed.** The second run had 8.8%. The build is 3a60478e.

| Seconds from `submit` | |
|---|---|
| 21, 36 | Checked, and a first plan |
| 97 | The first areas are posted, after a minute of rehearsals in which the fleet is mostly idle |
| **107** | Acknowledged |
| 125 | The deputy takes over from a live planner. The planned power cut, at 173 s, so hit an ordinary helper |
| 168, 206, 291, 317 | 0.044%, 0.038%, 0.026% and 0.024%, where it stayed until its limit at 352 s |

From then on 36 areas were open, and they held a quarter of the gap. Planners peaked at 14 to 17 GB. `status` took 0.30 s, and 1.8 at the slowest, and none of 184 was refused.

**Two quarters took 15.0 and 16.7 s,** with a power cut about every 10 s. The target is 10. They were acknowledged after 9.4 and 8.6 s, and 36 maps were proved by 9.4 and 8.5. The last was `drops-demanding` both times, in 13.0 and 14.7 s of its own.

| Fault | Seen | State |
|---|---|---|
| [A large site kept the file from its gateway](bugs/a-large-site-kept-a-file-from-its-gateway.md) | The file began to cross about 50 s late, in both runs. Eighteen machines had not shown it | Mended for the fourth run |
| [`submit` waited for a machine that had lost power](bugs/submit-waited-for-a-machine-that-had-rebooted.md) | It never returned, though the job ended | The first mend was 75 s late, as the fourth run showed |
| A deputy took over from a live planner | The planner's protocol thread ran up to a second late, amid 1,700 short tasks and a new tree. The rehearsal in hand was repeated | [Two causes](bugs/a-busy-planner-lost-its-job-to-its-deputy.md), both mended for the fourth run |

## The fourth run

**The questions.** First on 24 machines in the first site, which has leaves and relays, and a few in each other: does the file now cross at once, is a deputy ready when its planner dies, and does `submit` outlast its peer's power cut? No process on one machine can lose power.
Then at full size: what do ten million premises take under one clock, and does their time fall from 100 cores to 900?
One machine of 32 idle cores is asked what 30 peers of one thread gain on a million premises, and what a death costs them.

All of it took about 370 core-hours. **Each figure is one run.**

### First, on 28 and 36 machines

The country had been used for tuning. [The file's way and the planner's thread](feeding-a-fleet.md#the-files-first-steps) had been mended.

| Asked | Found |
|---|---|
| The file | With a longest route it was acknowledged 50 s after its check. The links need 39 |
| The planner's power cut | Its deputy went on 1.5 s later, and the job was at 0.3% 105 s after its check |
| The first peer's power cut, during its check | `submit` went to the next peer [only after 75 s](bugs/submit-waited-for-a-machine-that-had-rebooted.md). Once mended, the cut cost 19 s in all, of which 10 were the work that was lost |
| With no rule | The first areas were posted at 80 s, for 97, and the gap was 0.038% at 134 s |
| Areas at once, with no first rehearsal | Worse: the same gap came 90 s later. It was undone |
| Cities' second attempts | Half began from nothing. [That was mended](feeding-a-fleet.md#a-tasks-home), and on 111 machines 6 of 51 later attempts did |

### Under one clock

The country is of a fresh seed. About every 20 s a random machine lost power and its disk, but for the three that the client knew. The client had eight cores with no AVX-512. It ran `import`, and then `submit --wait --gap 0.3% --gpkg --bill --json`.

**With no route over 20 km, ten million premises took 386 s from the files to the GeoPackage, at 0.295%. The target is 600.** On 111 machines the planner was wiped too, at 231 s. The build is f9f6270f with the change of d650bcaa.

| Seconds from the start of `import` | 111 machines, 888 cores | 12 machines, 96 cores |
|---|---|---|
| Imported | 108 | 101 |
| Uploaded and checked | 156 | 160 |
| Acknowledged | 207 | 223 |
| The deputy has parsed the file | 221 | 234 |
| Passes end | 192, 206, 218, 244 | 297, 328, 360, 389 |
| The job ends, at 0.3% | **253** | **408** |
| The GeoPackage, of 5.8 GB, the bill and the answer are written | **386** | **497** |
| `gridwise check` has passed the plan | 402 | 506 |
| Bytes between sites, against two copies | 1.45 times | 3.0 times |
| The planner's or its deputy's peak memory, and the largest helper's | 19 and 2.3 GB | 19 and 2.0 GB, since their last wipes |

`check` saw the plan, its cost and its routes. The bound is the one that the fleet's checker passed, since no certificate was kept.

**So the time does fall from 100 cores to 900, but nine times the cores solve only 2.6 times sooner,** in 97 s for 248. A district's task is a megabyte each way, so nearly all run in the first site, which had 296 cores for 32.
The small fleet also lost a machine of its twelve as often as the large one lost one of 111. Of the 386 s, 289 are on one machine: the import, the check and the drawing.

The planner's death cost about 12 s: its deputy took over within 2 s, and repeated the pass in hand. A death in the first 65 s after the check would have waited for the deputy's parse.
When the job was acknowledged, each of the first site's links had carried about 254 MB.

### With no rule

**Ten million premises were 0.044% open after five minutes on 888 cores, and 0.030% on 96. The target of 0.01% is missed, and more machines were worse.** The build is 7fe069fd with that change. Both plans passed `check`.

| Seconds from `submit` | 111 machines | 12 machines |
|---|---|---|
| Checked, and acknowledged | 27, 68 | 30, 69 |
| The first areas are posted | 111 | 105 |
| The gap is 0.06% | 166 | 215 |
| The gap at 312 s | 0.044% | 0.030% |
| Of which the areas' own gaps are | 0.0003% | 0.006% |
| Bytes between sites, against two copies | 1.7 times | 2.9 times |
| The largest peers' memory | 13 GB | 15 GB |

**The areas were done, and the borders held the gap.** In both runs the second rehearsal never ended, so no area was cut out again at its prices. On 111 machines it had 24 rounds in 180 s, of a few hundred windows each.
A round's windows took 1 to 5 s, and the planner's own steps between two took as long again. The large fleet had also begun with smaller areas, and so with more borders.

### Beside a country

One client read the country's status about once a second, and submitted a tiny job every third time, at peers of the first site. Each time includes the command's start.

| In the four runs above | Count | Median, s | The slowest in each, s | Refused |
|---|---|---|---|---|
| `status` | 844 | 0.08 to 0.11 | 0.91 to 1.51. The third slowest took 0.20 to 0.47 | None |
| `submit --wait` of a tiny job | 391 | 0.17 to 0.21 | 0.37 to 0.60 | None |

The target of 1 s for a job is met, and that of 0.3 s for the slowest 1% of reads is not.

### Two quarters

Each ran twice on the 111 machines, on the two builds above. All 80 trees of the second pair passed `check`.

| | Acknowledged | 36 maps proved | All 40 | The last |
|---|---|---|---|---|
| With no death | 8.2, 7.3 | 10.3, 9.1 | **16.9, 42.5** | `aachen-reach100`, in 14 and 41 s of its own |
| With one about every 10 s | 8.5, 10.3 | 9.0, 10.3 | **13.4, 17.5** | `drops-demanding` in 11 s, and `aachen-reach100` in 16 |

### A million premises on 30 peers

The peers had one thread each and shaped links, on 32 idle cores. The country had been used for tuning, and the build is 34872ef6's but for a detail of the file's way.

| | Seconds to 0.01% | MB between sites, where two copies are 76 | The largest peer, and the median, MB |
|---|---|---|---|
| 30 peers | 63, 46 | 148, 146 | 2,725 and 437; 1,894 and 492 |
| The busiest is wiped at 20 and 40 s | 46 | 142 | 2,555 and 502 |
| Three peers | 148 | 137 | 2,856 and 1,468 |

**The target of 150 s is met, and that of seven times three peers is not: it is 2.3 to 3.2 times.** In the faster run one merged area of 93,000 sites took one thread 31 s, and no useful bound came before it.
Only the planner and its deputy pass 2 GB.

### The check of a country's file

A profile of ten million premises on four cores showed two wastes, both in the checker's own reading, which a first bound waits for.

| | Processor seconds, of about 50 |
|---|---|
| It made its plain graph, of which a bound by areas needs only the offset. That bound is now added up without it | About 35 |
| It looked both ends of each edge up in a tree of the groups | 3.5 |

Neither was timed by itself. The planner's peak with no rule fell from 15.5 to 12.8 GB, beside other changes.

The solver's parse was left alone. It takes 13 s there, and 24 more with a longest route, where the solver and the checker each search for all shortest routes on one thread.
To skip the unused model would save about 8 s, but the model is what finds that a file's tolls overflow, and no cheap bound on them holds for a country.

## What stands in the way

| Of | What | The measurement |
|---|---|---|
| A quarter in 10 s | One LP cannot leave its machine, [since its steps must meet](root-threads.md) | `drops-demanding` takes 11 to 15 s on eight cores, and begins at 2 s |
| Its acknowledgement in 7 s | The client's check comes first, and then the links are full | 7.3 to 10.3 s |
| A country at 0.01% in 5 minutes | Rehearsals, whose rounds wait for the planner's own steps on eight cores | 111 s pass before the first area, and the second rehearsal outlasts the run |
| A country with a longest route, sooner | Steps on one machine: the import, the parse and the drawing | 289 of the 386 s |

[Areas with no planner](no-planner.md) would not spread the parse or a hard area. But borders that settle by themselves are now what a plain country lacks.
