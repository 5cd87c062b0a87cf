# Memory: declared to start, measured after that

**The problem.** Every peer parsed every job, and nothing counted bytes. A job too large for one peer killed it, was
rescued, and killed the next. Small requests did the same. These are peaks of resident memory on three real one-thread
peers, in MiB, before (1143ff6) and after. "After" is a test build. An idle peer holds 13 to 17.

| Request | Before | After | With `--memory` |
|---|---|---|---|
| 15 KB of zstd: one edge, 20 million times | 1,758 at every peer | 19, refused | default |
| 106 bytes that declare 5 million vertices | 286, 60, 135 | 19, 19, 18. Proved | default |
| An 8.4 MB import of 450,000 towns, with junctions | 2,324 | 42, refused | 256M |
| 16 uploads of 6 MB at once | 631, 652, 682 | 109, 94, 142. 14 are told to try again | 256M |
| A grid of 500,000 edges and 300 terminals | 293, 295, 295 | 214 at each. Set aside after 4.6 s | 256M |
| The same with 3 terminals | | 26, 25, 156. Proved by the third | 100M, 100M, 1G |

The first two needed no budget. A large file that packs to under a thousandth of its size is refused: a complete graph with
unit costs, which is as regular as a real file gets, packs to a 25th. And vertices that nothing names are dropped.

## Predict or measure

A file's size does not say what the solver will take. Of two files of 500,000 edges, a dense one was solved in 88 MiB,
and the grid had 203 after one second and 292 after six. So the peer measures, and stops its workers at three quarters of
the budget. But parsing cannot be stopped, nor can the start of a presolve: the grid took 158 MiB with a time limit of 0.
Those two follow the file's size closely, so they are predicted (`Needs`) and travel with the job.

| How to measure | |
|---|---|
| **Resident size, read by one thread** | Chosen. It is what the kernel kills for, and costs the solver nothing. The thread looks as often as the workers could fill what is left, from every second to every 2 ms |
| A counting allocator | Not built. It adds a shared counter to every allocation, and misses stacks, zstd, and what `malloc` keeps. It cannot refuse either: a failed allocation aborts |
| A process for each worker, with a hard limit | Not built. It is the only hard bound, but each would hold its own copy of the graph |

Resident size does not say who took the memory. So a shortage stops all workers, and half as many start again. Only a job
that is too much for one thread alone, [with little else in memory](bugs/innocent-job-set-aside.md), is blamed, and only the word of two peers rules out others of their size.
With four threads and 400M the grid peaked at 330 MiB, and two other jobs beside it were proved.

## Peers that cannot hold a job

A peer passes on finished codes only with a solution that it has verified (rule 2), so a small gateway would cut its site
off from a large job. An overlay for each job would mend that. Instead **roles go to the peers with the most memory**: then
whatever fits a peer fits its parents. Among equal peers nothing changes.

Keepers cannot be chosen so, since an answer needs two sites and the job may fit in only one. A keeper with no room to read
the file stores the verdict on the word of its sender. It prunes nothing with it, and [has a larger peer list its edges](bugs/a-small-peer-lists-no-edges.md).
A keeper that has the room still parses the file to verify a tree, and lets it go after ten seconds.

## Files that no work needs

A file stayed in memory for ten seconds after it was fetched, served or parsed. That is no bound: a peer that refills its disk goes through a whole history in that time, and so does
the one that serves it. With fifty old files of 3 MiB and `--memory 100M`, the two peaked at 150 and 142 MiB. A shorter time would only move the limit to a faster disk. Such files now share a quarter
of the memory for jobs (`truth/cache.rs`). Beyond it the longest unused go, and no old job's download begins, since the disk and the parser may be slower than the network.

[Plans](bugs/stopped-jobs-outgrow-memory.md) and [trees](bugs/trees-of-ended-jobs-fill-the-memory.md) have such a share too.

An idle peer also said "cannot spare now" for ever to a file just under its limit. The prediction leaves out the upload itself, and parsed files that nothing used
were never given up. Those now give way. And if the largest peer has no room while it holds nothing else, it says so for good. That is measured, since what an idle peer holds varies.

## Work on maps

Estimates of what an import or a plan takes had [eight gaps](bugs/plan-of-an-ordinary-file-outgrows-memory.md). That work shares nothing with the solver, so there a process of its own is cheap, and was built.

## Wrong guesses

A gateway first set a job aside as soon as its roster showed no peer large enough. In 7 of 300 simulated runs with faults
it was wrong: it had not met the large peer, or had forgotten it in a restart. Now it is quick only about a job that came
while it was on duty and knew every site and seed. Otherwise it waits a minute, and ten for a large peer that is silent.

After a burst of imports, a peer of 100M could refuse for good a file that fitted it. The likely cause is that `malloc` keeps
the top of each thread's heap, which `malloc_trim` does not return, so its thresholds now follow the budget.

## Limits

The solver does not know the budget, so a method with a large table outgrows a peer where another would have fitted.
The largest steps [ask for room first](bugs/flow-tables-outgrew-the-memory.md). The others must fit in the last quarter, so [only so many begin at once](bugs/many-threads-start-past-the-memory.md).
Nothing enforces that, so it is tested by sweeps: real peers, with budgets near the least that starts the file, and an allocator that notes who grows beyond the limit.
Some 1,000 runs of 40 shapes, with 1 to 32 threads, several jobs at once and each bound forced in turn, found the steps on that page, which now ask. The last 140 runs, with all of them, took at most 85%.
A file with groups takes up to a fifth more to parse than predicted, which that quarter covers.
The packed files and plans that a peer holds, and the opening of another peer's plan, are measured but not asked for in advance. The ledgers and trees of running jobs are only measured. The largest ledger among 900 peers took 77 KiB to send, and so at most 5 MiB to hold.
