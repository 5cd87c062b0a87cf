# Leaves hold only their own paths

**The problem.** Every leaf decoded and merged the whole ledger and all claims every few seconds. That was 75% of the
protocol's time in the simulator's profile, and it grew with the fleet: 9,000 peers could not be simulated at all.

**What a leaf needs** is little: whether its own subtrees are still wanted, whether another peer is in them, and which of
its old paths have collapsed. For its clients and its steals it needs a few figures and a few claims.

| Option | Why not |
|---|---|
| The whole ledger, but seldom | A leaf's memory would still grow with the fleet. Not built |
| Answers along the leaf's latest news only | Paths that it no longer reports would never collapse. Not built |
| **The leaf reports all its paths, and its relay answers along them** | Chosen. The relay keeps no state for a leaf, and each report repairs any loss |

**Rival splits were the hard part.** Peers follow the split with more work behind it, and an excerpt leaves that work
out. A leaf that had once searched the loser would prefer it for ever, and refuse gifts from the winner. Dropping the
loser at the leaf does not help, since its own worker's next report brings it back. So in an excerpt a rival split
carries its rank.

| | Whole ledgers (7f25ed1) | Excerpts (08650df) |
|---|---|---|
| CPU to simulate 900 peers for 40 beats, one seed | 122 s | 48 s |
| That run's tail, in beats | 8.5 | 12 |
| Real paced peers: work repeated after a blackout in which only leaves kept their disks, one run each | 6% | 16% |

The longer tail was probably our mistake: relays sampled claims on subtrees that were already finished, so thieves went to
the wrong peers. With that mended and [more flow abroad](stealing.md), 900 real peers have tails of 4.3 to 4.8 s. With whole
ledgers they had 3.0 and 3.2 s, so some of the loss may remain.

**The price** is the last row: at 900 peers the whole ledger is on 57 disks, not 900. The leaves together still hold nearly all of
it, less what dead peers had finished.

**A wrong guess.** We expected this to cut the load of 900 real peers, and with it the bound's spread. A peer's CPU stayed at 2%.
On a virtual machine a message costs about 0.4 ms whatever it holds, so [the number of messages](gossip.md) was what mattered.
