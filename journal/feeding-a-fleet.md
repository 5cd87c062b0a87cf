# Feeding a fleet from one planner

**The problem.** On 888 cores [ten million premises](where-the-time-goes.md#countries) were acknowledged after 158 s, where the links need 31. The planner's death began a whole round again, and a peer ran short of memory.

**The questions for separate machines.** A planner, its deputy and their successor take 14 to 20 GB each, and on one machine they talk over loopback. So only real machines can say:

1. How many bytes a second does a planner get out to its own site, and what fills the slow links?
2. Does its death still lose work, and does a country with a longest route fit and run at all?
3. With both new planners: what does a country wait for, what does its whole site's death cost, and how do small jobs fare beside it?

Twelve machines of eight cores answered the first two, in 20 core-hours, and eighteen the third. [The timings](where-the-time-goes.md#the-third-run) are on the other page.

## Tasks on a slow link

A planner gave a task to every free thread at once, wherever that was. Each helper abroad then fetched its blocks beside 590 others, and beside the file, which is one flow among them.
A task that was stuck in that queue was lost to the threads at home. And a helper renewed its wish only for the blocks of its first task, so one that waited 6 s never got the rest.

| | |
|---|---|
| A clock for each link, at an assumed rate | Not built. It would be one more guess, and wrong for any other network |
| Priorities in the transport | They hold within a connection, and these are hundreds |
| **A window for each site: the next task leaves as earlier ones arrive** | Kept. It is 0.9 MB abroad, or what arrived in the last 0.2 s. The longest task now arrives first, also at home |
| **No task goes abroad until two sites have the file** | Kept |

Outputs can outweigh tasks: a district's was 3 MB, and a link returns two of those a second. They were dropped after 3 s in a helper's queue, and their leases lapsed while they travelled.
A helper now sends long outputs one at a time, and holds each task until its output has come. A site gets no more long tasks than could return while one runs.

Simulated (`sim/src/tests/feeding.rs`), with one change taken out at a time. The planner's own steps are 3 s of the last two columns.

| | Seconds to acknowledge 12 MB, beside 100 MB of tasks | 336 tasks of 0.8 MB: seconds, MB abroad | 100 outputs of 3 MB: seconds, tasks run |
|---|---|---|---|
| None of the changes | 7.9 | 12.1, 125 | 11.1, 152 |
| Only the file's two links | 3.9 | 12.1, 125 | 11.1, 152 |
| All but the file's priority | 1.8 | 10.1, 63 | 10.1, 107 |
| All but the window | 1.4 | 13.1, 118 | 10.1, 107 |
| All but the limit on outputs | 1.4 | 10.1, 63 | 11.1, 154 |
| **All** | **1.4** | **10.1, 63** | **10.1, 107** |

The first figure is 3.2 times what that build takes with no tasks, where it had been twice on the real machines. Sending outputs in turn changed nothing here, since the simulator's links drop nothing for 5 s. Real helpers abroad had each dropped up to 43 messages.

**A wrong guess.** We expected packets of 1,200 bytes to hold the planner to 40 MB/s at home, and let QUIC probe for 6,500. It sent 85 to 100 MB/s either way. The slow links gained 4%, but only because those test machines have jumbo frames between sites. It was not kept.

## The file over two links

Each other site fetched the whole file from the first: 63 s. To stripe it by halves would make each site wait for the other, so that one thin link would slow both.
So one starts at the beginning and one at the end, and each also follows behind the other. They stop where they meet. If one dies, the other's own fetch runs on to the far end.

Simulated, 16 MiB take 1.75 s for 2.85, and 3.0 s if the third site dies. At first both ways asked for the same last pieces, which made a small variant cross one and a half times.

## The file's first steps

In a site with leaves the file [climbed to the gateway level by level](bugs/a-large-site-kept-a-file-from-its-gateway.md), and began to cross 50 s late.

| | |
|---|---|
| Relays pass pieces on before they have all | Not built. The planner would still send a copy to each relay and keeper |
| Send the pieces abroad while the file is being checked | Not built. It would hide most of the crossing, and give the deputy a start. But a job's name depends on the parse, and a bad file would then fill disks |
| **Offer it straight to each site's first gateway, and let the others wait for their feeders** | Kept |

On 24 machines in the first site, ten million premises with a longest route (488 MB) were then acknowledged 50 s after their check. The links need 39. The build before had taken 86 s for 382 MB, on 37.
The deputy had the file after 14 s, and had parsed it after 64. When the planner lost power it went on 1.5 s later.

But the second gateway, which is the next deputy, had the file only after 65 s. A peer below the top asked for two chunks at a time, and a round trip there took 5 ms. So gateways now ask for 14, and once the file has crossed the others for eight.

## A planner's own thread

On 888 cores a round of 4,000 short tasks took 3.3 s, where its longest task took one. The planner's protocol thread was busy throughout, and once [so late that its deputy took over](bugs/a-busy-planner-lost-its-job-to-its-deputy.md).

**A wrong guess.** QUIC runs on that thread too, and we meant to give it one of its own. The profile had 1% in QUIC, and 70% in choosing a helper.

It shows on one machine, with 111 peers of eight threads whose tasks only sleep: `SYNTHETIC tiles=4000 rounds=5 tile_us=40000 input_bytes=6000 output_bytes=1500 widest=1`. They shared four cores, in one run each.

| | Tasks | Seconds | The planner's protocol thread, for a task | Sweeps | Mistaken rescues |
|---|---|---|---|---|---|
| Before | 7,598 of 20,000 | 40, the limit | 1.24 ms | 29,863 | 22 |
| After | 20,000 | 5.3 | 0.13 ms | 2,516 | None |

Three changes made that, which were not timed apart:

- A helper keeps the sums of its tasks' threads and bytes.
- Once a site's link has refused a task to one helper, the others of its size are not asked.
- Tasks that are out count towards the rest between two sweeps, as jobs do: 2.5 ms for each 256.

What is left is spread thin, over copying, allocation and compression. On real machines such a round now takes 1.2 s.

## The planner's death

A deputy was sent each output once, as it came. It gets the file and parses it after its planner, so on real machines it posted the first round 28 s later. By then 888 cores have run nearly all of it.
Of outputs that came before their tasks it kept 31 MiB, and one that was appointed later had none. Helpers do send theirs to a new planner, but only after it has given every task out again.

So a deputy now asks its planner for the outputs that it lacks, every 3 s. In the simulator a late deputy then ran 609 tasks of 600, for 647.
On twelve machines the planner lost power with 2,700 of 3,812 areas open, and the deputy went on 1.5 s later with all outputs and all running tasks. A third machine that began cold had them within 0.2 s of posting.
The old build was not run there again, so this is the likely cause of the 2,400 tasks, and not a shown one.

**Promises 2 and 5.** Nothing was lost, and promise 2 allows work to be repeated. Promise 5 was broken: the round had not ended 85 s after the death. [Its page](bugs/a-deputy-lacked-its-planners-outputs.md) has the tests.

**The two more presolves.** One was the next deputy, as designed. The shortage has a likely cause, which we found by reading: while an output is missing a planner runs that task itself, and so did its deputy. The last one missing is a city, and it ran with all the threads that it had asked of the fleet.
A shortage then drops the presolve, and a third machine begins. With many helpers, a large job's planner now only waits for a long task. It runs one if three helpers have given it back, or none has taken any for 6 s. Its peak was 14.5 GB, for 19.

## A task's home

An area's solver keeps its state on the block that it was given, so that no checkpoint travels. A long task's first block is therefore always sent by name, and the next task on it goes to whoever finished the last.
It queues there behind narrow tasks, since a freed thread is taken before the next try is posted. Of equally idle machines, a wide task takes the one that has been idle for longest.

**On 36 machines half of the cities' second attempts still began from nothing,** and took 24 to 32 s, where warm ones took 8 to 14. Two first attempts of four threads had gone to the same machine, since it had been idle for longest, and then each wanted all eight.
A machine that had just finished was also the first choice for another city's second copy. So a wide task now goes where no other runs, and then where none has ended for 30 s.
No second copy goes to such a home. And a task that has a home gets no copy merely for being dear, since that copy would never catch up. These were not timed apart from the fourth run.

Not built: a warm twin, which would run every attempt of a city to its end on a second machine. A death now costs a city one and a half times its age.

Offers went to two peers for each waiting task, and always to the same first ones. Tasks that are posted one by one would then never have found an idle machine. They now count the running ones too.

## A second machine verifies each tree

[No keeper reads](large-jobs.md#who-verifies-a-tree) a large job's tree, so one that its finder's machine had spoilt would have been acknowledged, and would have beaten every true one.

| | |
|---|---|
| Keepers vote only on a deputy's word | Reads at the planner would wait for it, and be refused after 3 s |
| Always wait for a second machine | A fleet of three has no deputy, and one that loses a machine every 20 s might never have a parsed one |
| **The planner keeps a tree to itself until its deputy has verified it, if it has one that has parsed the file** | Kept |

It costs the deputy nothing, since it verified each tree anyway. A tree is shown about 3 s later at ten million premises. **So the rule is restored only in part:** with no such deputy, and for the last tree of a proof, the finder's word stands, as it does for every bound.

## A tree longer than a message

With a longest route a tree was a byte for each vertex: 33.5 MB, which is 50 KB under the longest message. A slightly larger country would never have shown one. A patch that changes much is now compressed.

## A client's upload and download

| | |
|---|---|
| The peers' manifest: ask which pieces are there, and send the rest | Not built. A variant would gain too, but `what-if` already makes those at the peer. Clients would have to cut a file exactly as peers do |
| **The body's hash in a header, and an offset** | Kept. A peer holds what has come for five minutes, in memory, and gives that up for any other upload. A second run of `submit` finds it too |

A download asks any peer for the rest, with a plain `Range`. The Python package and the page still begin again.
