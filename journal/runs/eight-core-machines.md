# The quarter and the regions on machines of eight cores

**The question.** The targets of 15 s for a quarter and 60 s for a region assume that each job has a machine of eight cores. On 32 cores the 40 jobs share four such machines,
with the client and the links' relay. So no local run can say how long the quarter takes, or whether the upload or the slowest map decides it.

The smallest cluster that can is 42 machines, one for each job and two to die. The regions need only nine.

## Method

Each virtual machine had eight EPYC cores, 32 GiB and one peer. The three sites were 60 ms and 50 Mbit/s apart. About every 10 s a random machine lost power, and its peer started again 3 s later.
Of the 42, nine were spared, among them the three that the client asked. Of the nine, none was. Traffic passed through tunnels with packets of 60,000 bytes, and such machines' speeds can differ by a factor of two.

The client had a machine of its own in one site, and ran `gridwise submit FILE... --wait --json --time-limit LIMIT`. Times are from that command's start. Every tree passed `check`, and all runs agree on each optimum.
The quarter is twenty `country` maps of the fresh seed 4211, and twenty `cities`. The solver was tuned on those cities and on the regions, all imported at a3922eca.

## The quarter, with a limit of 60 s

| Machines, and commit | Acknowledged, s | Half proved | 39 proved | All 40 | GB sent | MB between sites |
|---|---|---|---|---|---|---|
| 42, 7ba9e539 | 9.0 | 6.7 | 26.5 | no | 4.9 | 275 |
| | 11.7 | 9.5 | 21.0 | no | 4.0 | 262 |
| | 11.0 | 6.7 | 26.0 | no | 4.5 | 293 |
| 9, f4ffa437 | 10.2 | 7.1 | 34.4 | no | 1.5 | 417 |
| | 11.9 | 10.1 | 22.8 | **35.8** | 0.9 | 258 |

The bytes are too low, since a peer that restarts counts from zero. Each fleet's later runs repeat the same files as new jobs.

**On 42 machines `drops-demanding` [panicked in every round](../bugs/helpers-numbered-junctions-otherwise.md).** No test had run a fine mesh on a fleet. With that mended it took 20.7 s alone on nine machines, with no deaths.
The 42 were not run again. There 38 maps were proved after 15.2 to 18.7 s, and `optional-demanding` was the 39th.

On nine machines `optional-demanding` was the last. In the first run it still had a gap of 0.05% at its limit, which was not traced.

## The regions, on nine machines

One run each at 7ba9e539, one after another, with a limit of 75 s.

| Seconds, or the gap | Drops | Revenue | A reach of 50 m |
|---|---|---|---|
| Prince Edward Island | 3.0 | 3.7 | 5.4 |
| Leipzig | 22.4 | 20.6 | 0.00001% |
| Utrecht | 21.0 | 18.4 | 0.11% |

Each was acknowledged after 1.7 to 6.2 s.

## What it says

- **The two fine meshes decide the quarter,** at 18 to 24 s each on a machine of their own. Next come Aachen's long reaches and the demanding plain maps, at 8 to 16 s.
- **The slowest jobs' clocks start 2 to 4 s after the command does.** The client checks all 40 files before it sends one.
- **The acknowledgement takes 9 to 12 s on either fleet,** where the simulator needs 4.3. About six times the packed files cross the slow links. We suspect drafts, which go to every peer, but did not count by kind.
- **Only a reach keeps a region from its minute.** Leipzig's bound was 8.42 short of 73.7 million.
