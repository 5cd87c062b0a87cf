# The long search in 0.6

Each figure is one run.

## Thirty hours on 900 peers, simulated

This is `scenarios/tessera-30h.toml` with seed 80 and `most_beats = 1200`: 20 billion nodes and 60 deaths. It took 67 minutes of processor, on a build with the new stealing and the old forecast.
**Its beat was stretched to 88 s,** so it shows what grows with nodes, solutions and deaths, and not what grows with beats. [That was played on 57 peers](cost-against-size.md#every-beat-on-57-peers), with an earlier release.

It lasted 29.7 hours, and no promise broke. Workers were 99.4% busy, and repeated 0.006% of the nodes. A rescue took 6.1 beats at most.

| Mean of each fifth of the run | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Largest ledger, KiB | 57 | 64 | 65 | 62 | 54 |
| Fullest disk, KiB | 2,323 | 2,331 | 2,331 | 2,331 | 2,331 |
| Each beat's busiest link, Mbit | 0.66 | 0.65 | 0.69 | 0.69 | 0.59 |
| The simulator's memory over its peers, KiB | 2,850 | 2,811 | 2,812 | 2,823 | 2,861 |

Of 42,139 steals, 2.8% crossed sites. [It had been 6.4%](../stealing.md#why-so-many-crossed).

**A better plan** reached 99% of the peers in a median of 31 ms. The slowest of 300 also waited for a leaf's second parent, which is a fiftieth of a beat: 1.8 s here, and 20 ms at the usual beat.
With that beat, in `tessera-900-short`, the 99th percentile of 60 was 32 ms, and 3.1% of the steals crossed.
The simulator gives the protocol's own work no time, and flooding was not changed. So this does not explain [the 128 ms of real machines](nine-hundred-machines.md).

## A search for rings on 30 peers

One-thread peers ran in three shaped sites on an idle 32-core EPYC, and one was killed and wiped every 10 s (`gridwise bench --local-fleet 3x10`). One thread of `solve` ran on a spare core beside them.

| Towns, protected, seed | One thread | 30 peers | Before pseudocosts and the new stealing |
|---|---|---|---|
| 500, 150, 23 | 125 s, 536 nodes | **12.1 s**, 645 nodes, one death | 15.7 s, 1,207 nodes |
| 800, 400, 33 | Open after 170 s and 603 nodes | Its bound met its cost as the limit of 70 s came: 6,735 nodes, seven deaths | 0.036% open after 70 s |
| 1,000, 300, 34 | 26 s, at the root | 18 s | 21 s |

**So the fleet is 10 times sooner, where 24 was the target.** Two things stand in the way.

- The root's LP runs on one machine, and takes some seconds. A search must last about an hour on one thread to hide that, and no map that was tried lasts so long.
- On the second map the fleet expanded 27 times as many nodes a second, but needed ten times as many: one thread of another machine had proved it in 643.
  The cause is not known. A stolen node starts from the root's LP, and may be split before its steps have caught up, which makes more nodes to steal. And each peer learns its own pseudocosts.
  One trial fits the first: 400 towns with 200 protected took 73 nodes on one thread and 157 on 30, but 83 on 30 with eight rounds of steps at each node for three. That took as much processor time. More rounds at stolen nodes alone are the next thing to try.

The checker of histories had walked a plan once for each of its edges. It now finds the bridges in one pass. `lab run` on 6,000 towns was not played again.

### Stolen nodes catch up

A stolen node now gets two more rounds for each level of its depth, up to 16, and a machine's threads share their pseudocosts. Thirty threads on one core, on 400 towns with 200 protected, in nodes and processor seconds:

| | Seed 22 | Seed 24 |
|---|---|---|
| One thread | 73, 21 | 213, 32 |
| Thirty, as before | 195, 43 | 581, 95 |
| One more round a level, up to 12 | 107, 32 | 295, 82 |
| Two, up to 20 | 107, 40 | 215, 73 |
| **Two, up to 16, and shared pseudocosts** | 99, 32 | 169, 58 |

Halving the duals' steps in each round of a node gained on one map of three, and was not kept.

**It did not mend the fleet.** These are 30 peers as above, at f9f6270f. Two single threads ran beside them, so the machine was full.

| Towns, protected, seed | One thread | 30 peers |
|---|---|---|
| 500, 150, 23 | 171 s, 621 nodes | 13.3 s and 303 nodes, with one death: 13 times sooner |
| 800, 400, 33 | 158 s, 425 nodes | **Open at 0.038%** after 70 s and 4,598 nodes, and again after 50 s and 4,372. Both had the optimum by then |

So on the second map a stale LP is not why the fleet needs ten times the nodes. What is left of our guesses is the pseudocosts: a node has some 900 fractional columns, and each peer must find the few that count for itself. They do not travel with a stolen node.

## An hour of rings, on real peers

Six one-thread peers in three shaped sites shared one core, with 80ce878d. They had 2,000 towns with 300 protected, which were proved in 458 s, and 2,100 with 600, which were open after 61 minutes and 4,034 nodes.
There were 18 deaths, of which four lost their disks, and 74 small jobs. Workers were 89% busy, and a rescue took 6.4 s at most.

| Minutes | 10 | 20 | 30 | 40 | 50 | 60 |
|---|---|---|---|---|---|---|
| The largest peer, MiB | 260 | 273 | 269 | 252 | 270 | 293 |
| The fullest disk, MiB | 2.7 | 3.3 | 3.8 | 4.2 | 4.6 | 5.0 |

The largest ledger had 9 KB. Disks grew by about 35 KB for each small job, which is kept. Of 43 steals 18 crossed sites, since a site had two peers.

**The check of throughput failed once,** of 36 times: at 762 s, workers did 71% of their usual work a minute after a restart. A build and a solve were started on the fleet's core at about that time, which is the likely cause. The run was not repeated. Every other promise held.
