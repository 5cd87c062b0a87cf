# Short waits for small jobs

A job that takes 10 ms to prove could wait 8 s on an idle fleet, and 14 s on a busy one. One broken link could silence a site.

The figures are from `scripts/bench mixed`: 400 files from 20 users, 50 pollers, and a death every 10 s. It ran nine one-thread peers **on four cores**, with assertions on and a limit of 60 s.
Each row is one run on a shared machine, so small differences mean nothing. The solver and the packing of files became faster meanwhile, and no row but the third has one change alone.

| Median and 99th percentile, s | A read | A small job acknowledged | Proved | Proved of 400 |
|---|---|---|---|---|
| c7d4eeb8 | 0.01, 0.49 | 0.65, 2.02 | 1.10, 7.53 | 356 |
| Placement, and packed files | 0.01, 0.36 | 0.40, 1.32 | 0.65, 6.19 | 384 |
| The same build, with the solver and parsing at a niceness of 19 | 0.00, 0.24 | 0.27, 0.77 | 0.48, 9.11 | 374 |
| At 10 and 5, with small files in the poll, the watch below, and much logging | 0.00, 0.28 | 0.26, 0.94 | 0.58, 7.81 | 375 |
| No watch, an express worker, probing and tasks | 0.00, 0.10 | 0.21, 0.40 | 0.29, 1.01 | 399 |
| A second run, a few commits later | 0.00, 0.14 | 0.22, 0.65 | 0.33, 1.04 | 399 |
| The target | 0.3 | 0.5 | 1.5 | |

Probing makes the cities much lighter, so the last two runs had 4.9 and 5.7 busy threads where the others had 7. How much of it is the express worker's is not known.

## Placement

Presolves were stolen, and handed out once a beat by a peer that had no free thread. [Early gifts were dropped](bugs/a-gift-before-its-summary-was-dropped.md).
Keeping those was the small fix, and left the longest wait at 2.2 to 2.9 s, with up to 11 needless rescues among 40 jobs.

Now each is pushed as it arrives (`schedule/placement.rs`). Four things had to come with that.

- **The summary goes along**, and the receiver fetches the file from its own site at once. The tree of feeders may take 2 s.
- **The receiver answers.** The roster takes 7 s to doubt a peer, so without that a push would be worse than a steal wherever machines die.
- **The giver records the taker's claim.** The taker's own can reach a gateway before the job, and be dropped. A roll call then finds it at the giver.
- **A presolve whose file is on its way is kept from thieves**, for 0.4 s, or 8 s from those that are at work. Or the peer that has all the files would steal the batch back.

| In the simulator, from the submission to the last start | Seconds |
|---|---|
| 19 jobs of 100 kB at one peer, three sites of 20, with one thread each or eight | 0.15 |
| 9 jobs on 9 machines, or 32 on 60, so that some cross | 0.24 |
| 30 jobs at six peers at once | 0.15 to 0.24 |
| One goes to a machine that has just died | 0.57 |

In the first two rows no machine got two, and nothing was rescued. A canvass takes 0.06 s of each. These were not timed on real peers.

## Detours

The other way would have been to let a founding wait for all sites, or to choose keepers that only some can reach. Either mends one scene, and leaves probes, steals and files to fail in the next.
So the detour is in the router, below all of them (`base/outbox.rs`, `overlay/detours.rs`). A site is gone round only if a third says that it hears it, so a dead site costs nothing.
The third site delivers straight to each addressee, and never by a detour of its own, so no parcel needs a count of hops.
Questions that the host asks by itself, for proofs' fragments and to hand over a revocation, take no detour.

## Asking a quorum

Polls, canvasses and handovers each had a timer and a back-off. They now share `answers/asking.rs`, and handovers heed late answers too. That buys no time.
What counts as an answer is still apart for each, and there are still three kinds of question on the wire. `Question` is nearly a `Survey`, and could be one.

A new job's first poll carries a file of up to 8 KiB. In the simulator's transcript that alone takes the acknowledgement from 180 to 121 ms, which is two round trips.

## Niceness

At 19 votes waited least, but a solver then gets a seventieth of a core beside any other busy program. At 10 it gets a tenth, and the protocol's thread nine tenths. `SCHED_IDLE` was not tried, for the same reason.
A pool's threads inherit the niceness. Small messages already pass others on a link, and records pass files on the disk, so neither was changed.

## A wrong guess

A tail of 6 s looked just like a lease. So c8b642bd had gateways probe the holders of young presolves five times a second, and rescue after 0.6 s of silence.
The tail stayed. The logs showed that one of the six slowest jobs had been rescued, and that the rest had [waited for a worker](bugs/small-jobs-waited-for-lingering-workers.md).
In the simulator a peer that became a gateway rescued the same presolve again. It was taken out. By estimate 0.7% of small jobs are on a machine as it dies, and those do wait 6 s in a busy fleet.

## The miss in `random-kills`

With seed 2867043688, work once came back to only 76% in 60 s, and a rescue took 26 s. Three runs of c7d4eeb8 with that seed did not show the first, but the last of the trials below did.

| Beside it | Nodes a second for each worker, of 200 | Back to 90% after | The longest rescue |
|---|---|---|---|
| A build | 193 | 11 s | 11 s |
| A build, and 40 busy loops, on four cores | 193 | 11 s | 24 s |
| A build, and seven other scenarios on its two cores | 187 | 12 s | 15 s |

So a slow rescue does not lower throughput: workers were 99% busy in that run. The scenario keeps killing and pausing gateways, and each new one watches for a whole lease first.
One guess was that paced workers wake late on busy cores, since they make up only 20 ms. But beside 24 busy loops on one core they lost 12%, and 11% when they could make up 250 ms. The measure was left as it is.

Those loads were steady, so they lowered the standard too. With busy loops that **begin after the first crash**, on the fleet's one core, the same seed's pace fell from 183 to 138 nodes a second, which is 75%, while the workers were 95% busy.
In a second run it fell to 78%. Neither dip lasted long enough to break the promise. So the measure is the likely fault: it takes other programs' use of the cores for the fleet's loss, and it still can. The failed run's own traces were not at hand.
A solver's niceness of 10 may make that likelier: release 0.3, beside the first run, fell only to 90%, though as a release build beside one with assertions.
Two more ways for a paced worker to make up a late wake, of up to a second, left the lowest pace at 133 and 141, beside 138 and 133 without. Neither was kept.
With loops that begin after the first crash **and stay**, the same seed breaks the promise: 35 of them on the fleet's one core left 86% and 60 left 55%, where 12 or none broke nothing. So other programs are enough to cause it.

A paced root is now judged too, by the tasks that its planner gets done. `scenarios/promises/tiles-lasting.toml` held in its one run, with 12 crashes and restarts judged, and a slowest recovery of 37 s. A real map's root is still not judged.

## What is left

- **Presolves are slow to yield.** Before probing, 594 yields took a median of 0.95 s, 4.6 s at the 90th percentile and 11 s at the 99th. A job too large for the express worker waits for that.
- A presolve still counts as one thread, and gains none. Rescued presolves gather at the gateway once every machine has one for each thread.
- The protocol's thread took 8 to 10% of a core for each peer. It was not profiled.
- [Starved peers](bugs/starved-peers-refuse-for-too-long.md) still refuse for too long: that test stops whole processes, which no niceness helps.
