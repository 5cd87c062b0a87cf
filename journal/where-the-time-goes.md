# Where the time goes

**The questions.** On 32 cores the quarter's 40 jobs share four machines' worth of cores with the client and the links, and a country has one machine's memory. So only separate machines can say:

1. What part of a quarter's time on 900 cores is the upload, the links, the placing of jobs, the slowest map and the acknowledgement?
2. What does a country of two million premises or more wait for, and what breaks first?

## Method

111 virtual machines of eight EPYC cores and 32 GiB each ran one peer, in three sites of 37. Between two sites there were 60 ms and 50 Mbit/s each way, for the whole site. The client had a machine of its own in the first site,
and ran `gridwise submit FILE... --wait`. Time 0 is that command's start. About every 10 s a random machine lost power, and its peer started again 3 s later. The three that the client knew were spared. Most victims were idle.

The build had no link-time optimisation. Traffic passed through tunnels, which use the machines' own cores. One small solve took 0.37 to 1.07 s on the different machines, and 0.63 on the median one.
Every tree passed `gridwise check`. The tables are from [`gridwise lab time`](../docs/internals/lab.md#where-the-time-goes).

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
