# The round trips of a read

**The problem.** [Ballots](one-tree.md) gave each new tree a second write, and [reads came back late after a blackout](bugs/ballots-slow-reads-after-a-blackout.md). The cause had been read from the code, and not measured.

## Where a read's time went

The scene has 54 real peers, and a job that finds trees of 20 KB all the time. A scratch build logged each step of each poll, and each message. The peers had four cores of a crowded machine, so the runs differ much.

| Guess | Measured |
|---|---|
| The second sync | A write took 10 ms, and 50 at the slowest 1% |
| Keepers abstain, or rivals race | One poll of about 350 began again for that |
| The thin links are full | They carried 1 to 4 Mbit/s of their 10, and their queues dropped nothing |
| Votes wait behind trees in a connection | Every lane had the same delay, and so had the connections within a site: 0.4 s |
| **All packets share one full queue** | The scene's one router. Trees were 50 to 80% of up to 42,000 packets a second, and polls a tenth |

So only the number of round trips counts, and their length. After a blackout a poll took three, and a request that came a moment after it began took five or six.

## Fewer round trips

One round cannot choose. Whoever sees two trees in their first rounds cannot tell which of them was shown, unless each keeper's first vote is kept apart, as in Fast Paxos. That would not pass through handovers as a join.
A first round in memory alone would spare a sync, and no round trip. It also needs the epoch in every ballot. Neither was built.

But no tree is shown before a quorum has voted for it in a second round. So a keeper remembers the cheapest price for which it has done so (`answers/outrun.rs`), and a poll whose own new tree is as cheap is told of nothing newer.
Its read is then its first round. What a keeper holds when it first votes under some epochs counts as shown, since a handover or a boot has brought it. The model check finds a read that goes back without either rule.

Simulated: 54 peers, each hop takes up to 0.3 s, and five reads begin in a second. Mean seconds of a read, over twelve seeds.

| | A few trees a second | Five times as many | The slowest after a blackout, with those |
|---|---|---|---|
| With no second round, as in 0.6 | 1.28 | 1.41 | 2.68 |
| Ballots | 1.65 | 2.14 | 3.71 |
| **Unshown trees are skipped** | 1.61 | 1.87 | 3.54 |
| **A poll that begins again takes the newest tree, and all who wait** | 1.65 | 2.14 | 3.64 |
| Both | 1.61 | 1.87 | 3.37 |
| Counting a round before its bound is stored. Not kept | 1.65 | 2.14 | 3.71 |

A read of a tree that the keepers have already still takes two round trips, where 0.6 took one. One that finds a new tree only at the keepers takes three.
As in 0.6, a peer whose last tree was shown first spends one more on hearing that two sites have the file. To remember that for a few seconds was not tried.

## Shorter round trips

A link has [one large tree in flight](../crates/peer/src/network/latest.rs), and skips to the latest. With 150 links behind one bottleneck, the round trip then grows until they just fill it.
Now a link rests for three times its queueing delay after each such tree. The trees have the same share, and the queue is a quarter as long. With no queue nothing changes.

Median seconds of a read of that job, on real peers. Each figure is one run.

| | After the pauses | After the gateways' deaths | 5 to 10 s after the blackout | P20 held |
|---|---|---|---|---|
| 0.6, on a quieter machine | 0.3, 0.9, 0.4, 0.4 | 1.0, 0.9, 1.3, 1.5 | 2.7, 2.7, 4.0, 2.4 | 4 of 4 |
| Ballots, there | 1.6, 1.0, 0.7, 1.3 | 2.4, 1.9, 3.7, 2.5 | 5.8, 4.9, 4.8, 5.1 | 3 of these 4 |
| With no second round | 0.6, 1.1 | 0.8, 1.5 | 2.9, all refused | 1 of 2 |
| Fewer round trips | 1.3, 0.7 | 3.5, 0.8 | 6.4, 2.7 | 1 of 2 |
| **And the rest** | 0.4, 0.6, 0.9 | 0.7, 0.7, 1.1 | 4.4, 2.3, 2.8 | 3 of 3 |

In the two runs that broke on the crowded machine, the keepers changed only 11 and 12 s after the restart. So a starved router breaks the promise with no ballots too.

## What ballots cost a batch

One build ran with the second round and without it. Six real peers behind shaped links shared four crowded cores, in alternate runs.

| | With no second round | With it |
|---|---|---|
| 1,500 tiny jobs, until all are proved, s | 15.5, 15.5 | 17.1, 20.7 |
| The peers' processor seconds for those | 47, 48 | 56, 66 |
| A quarter's files are acknowledged, simulated on 6 and 21 peers, s | 4.25, 4.30 | 4.25, 4.30 |

0.6 itself took 14.5 s and 43 processor seconds for that batch, with link-time optimisation, where this build took 17.2 and 53. For 40 files of a quarter's sizes that need no solving it took 5.4 and 5.9 s, against 5.5 and 5.8.
**So a quarter loses nothing that can be measured, and a batch that is bound by its peers' processors loses a tenth to a third.** Each keeper votes twice in each round, once before its write and once after. The first of those could go in the second round. That was not tried.
