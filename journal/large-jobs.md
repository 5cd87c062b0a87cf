# A large job is held by two peers

**The problem.** On 888 cores, [two million premises](where-the-time-goes.md) were parsed by 25 keepers and gateways, for 13 s and in 4 to 5 GB each, only to verify their trees. That ran on the protocol's thread, and [deputies took over by mistake](bugs/a-deputy-took-over-from-a-live-planner.md).
Every poll carried the whole tree, which is a bit for each vertex: 4 MB for ten million premises. The file's way is [on another page](block-store.md#a-large-jobs-file).

## Who verifies a tree

Rule 2 asks that nobody prune with a tree, or merge codes that rest on it, without having verified it. Rule 8 asks that two sites store it with the file. Neither needs a keeper to read it.
And the gateways' checks guarded nothing: the other nine keepers took a large tree on trust already, and are a quorum by themselves.

| | |
|---|---|
| Gateways go on verifying, on another thread | Six machines that each hold the country. It would keep a warm successor in every site |
| Each tree is verified area by area, as tasks | It needs [a solution in parts](no-planner.md) |
| **Its finder verifies it, and so does whoever has the file parsed anyway** | Kept. That is the deputy, a successor before it goes on, and any peer that lists the edges |

The cost: when the planner's whole site dies, its successor parses the file first. A tree that is not valid could only come of a fault in its finder's machine. [The deputy now verifies it first](feeding-a-fleet.md#a-second-machine-verifies-each-tree).

Gateways had also been the ones to stop a job at its gap, which takes the parsed file. Its planner now does. And a roll call, which rescues after 0.3 s, would have had a gateway parse the country at each death, so it now waits 3 s for the deputy.

## Trees as patches

We had meant to name a tree by the hashes of its pieces, and send those that changed. But a round changes a little of every area, and so nearly every piece.

Successive trees of a million premises, which are 426 KB long, in KB under zstd at level 1:

| | Whole | Pieces of 32 KiB that changed | Of 1 KiB | The bits that changed |
|---|---|---|---|---|
| The first round of areas | 131 | 131 | 131 | 108 |
| The first rehearsals after it | 131 | 128 | 74 | 1.5 |
| The next five, together | 655 | 456 | 75 | 1.1 |

So a peer names the last few trees that it has, and is sent the bits that differ from one of them. It asks its first gateway for what is abroad.
To park a poll's message until its tree had come would have hidden all this from the register. But an order to cancel could then have outlasted the revocation of its sender.

Simulated: 60 peers, twelve trees of 1 MiB that differ in 4,000 bytes, and clients that read at four peers (`sim/src/tests/large_trees.rs`). The first row is what any job that is not large still does.

| | Trees' worth between sites | In all | Peers that parsed |
|---|---|---|---|
| Polls carry the tree | 123 | 1,012 | 26 |
| **Patches, by the gateway** | **2.2** | **62** | **2** |

Of those 62, 59 are each peer's one copy. A patch costs a keeper one more round trip than a poll that carries its tree.

## Tasks of unequal size

A city's area is a hundred times a village's, and had one thread of a machine of eight. A task now says how many threads it wants, and guesses its time.

- It goes to the helper with the most free threads, and starts at once, beside whatever runs there. To drain a machine first would idle it for as long as its slowest task.
- **The first helper to answer took the widest tasks,** in a fleet of mixed machines. Four simulated rounds took 33 s, where 18 were possible. Waiting 50 ms for a larger one gave 26, since other sites answer later. It now waits 0.4 s, if the roster has such a machine.
- A task had counted as slow at twice the mean, so every large one ran twice and no small one was watched. Each now goes by its own guess.
- A death lost all of a long area's work, while most of the fleet stood idle. So after 3 s a task gets a second copy, as long as half of the threads are free. A task of 60 s whose machine is wiped at 50 s then ends within 70, and not after 110.

## Nine hundred peers

Simulated, one run each: six rounds of 4,000 tasks of a second, of which one in 32 is 16 times the work and wants 16 threads. Each round ends with a tree of 4 MiB. A client in another site reads the job every second.
Parsing, and the planner's own work, take no time here, and tasks carry no graph. So this shows only that the protocol keeps up.

| | Seconds | Tasks, of 24,000 | MB between sites | Slowest read | Peers that parsed |
|---|---|---|---|---|---|
| 900 of one thread. The long tasks alone take 96 s | 109 | 24,000 | 22 | 0.06 | 2 |
| The planner is wiped every 20 s | 106 | 24,162 | 47 | 0.06 | 3 |
| Its site is wiped after 20 s | 114 | 24,173 | 22 | 0.15 | 4 |
| 114 of eight threads. The work alone takes 39 s | 55 | 24,000 | 14 | 0.06 | 2 |
| The planner is wiped every 20 s | 57 | 24,000 | 31 | 0.06 | 3 |
| Its site is wiped after 20 s | 69 | 24,000 | 14 | 0.06 | 4 |

No read was refused.

## A million premises

Nine real peers of one thread, with shaped links, on four cores of a busy machine. One run of 170 s, in which the planner was killed at 100 s, in the first round of areas.

| | |
|---|---|
| Acknowledged | After 9 s |
| The deputy took over | 1.5 s after the kill. Its round ended 23 s later, and so did that of the next deputy, which began cold and found the outputs by name |
| The gap | 0.198% at 131 s, and 0.140% at the end |
| MiB at the planner and its deputies | 1,713 to 2,070 |
| At the six others | 293 to 920, with the areas that they solved |
| Between sites | 143 MB, where two packed copies are 77 |
| 131 runs of `gridwise status`: typical, slowest tenth, slowest | 0.12, 0.14 and 1.0 s. None failed |
| 28 tiny jobs, by `submit --wait`: typical and slowest | 0.2 and 0.7 s |

Four cores cannot show what 30 would gain, and no earlier build was timed beside this one.

## Memory that was never needed

A job says what its presolve takes before it can be stopped. For ten million premises that came to about 24 GB, by the plain solver's measure, which a divided map never runs. So they fitted no peer of 32 GB.
With less than twice that, a planner was also given one thread, and told of no helpers. A divided map now counts as fitting wherever it can be read. This was found by reading, and the host still measures the rest.
