# The plan is a chain

*Racers and challengers have since [been deleted](standby.md).*

**Problem.** Presolve ran once, on one peer, and could not be put aside. A death lost all of it, so other sites ran backups. An easy
job could wait behind it, so there were rules by file size. And what it handed over was final: track2-124 went to a search
that never ends, although its treewidth program would have finished.

Every time here is real. [The benchmarks](runs/earlier-benchmarks.md#a-hard-quarter) have the whole quarter.

## Slices

Presolve pauses between any two steps and keeps its memory. When it has done half a second of work and removed a sixteenth of the edges, it
writes a **draft**: a valid plan with its proof, which is copied to all. A thief or a rescuer starts from that.

A draft holds the reduced graph, the best tree and the methods' forecasts, but no LP and no table. So a death during a long LP still costs that LP,
unless a racer has got as far.

## Racing or sharing

Once a presolve has made a draft, up to nine idle peers race it with seeds of their own. They pass trees through its holder, a racer
that finishes a piece says so in a draft, and the first plan wins. We also built two ways to divide the work.

- **Lots** (469d8d2): each racer takes other pieces, and finishes one before the next.
- **Tastes** (dabc87a), on top of lots: some racers prefer bounds, some dynamic programs, and some look for trees.

Seconds, verified, on eight shaped one-thread peers on one 8-core machine. The fleets took turns, and one thread ran once.

| | One thread | **Racing alone** | Lots | Tastes |
|---|---|---|---|---|
| fnl4461fst | 22.8 | 14.7, 14.4, 13.8 | 14.9, 16.0, 14.8 | 21.1, 19.5, 20.5 |
| track2-198 | 7.4 | 5.3, 4.8, 6.3 | 4.2, 4.4, 7.0 | 5.1, 4.2, 4.3 |
| G103 | 4.2 | 4.6, 4.4, 4.9 | 5.2, 4.6, 4.8 | 5.6, 4.7, 4.6 |
| towers-600 | | 2.8, 3.2, 4.6 | 4.9, 6.0, 7.2 | |
| towers-750 | | 7.6, 9.7, 22.9 | 10.0, 10.2, 11.4 | |
| alut2625 | 59.9 | | 45.1, 31.4, 38.6 | 38.7, 41.2 |
| lin36 | 55.7 | | 24.8, 26.7, 34.7 | 36.8, 38.9 |
| lin37 | 29.7 | | 35.5, 36.1, 36.5 | 36.2, 36.4, 38.2 |
| rt04 | 16.7 | | 6.8, 6.6, 8.7 | 8.7, 6.8 |
| poa1000-reach300 | 13.7 | | 12.8, 13.4, 13.6 | 12.7, 14.8, 13.9 |

Neither beat plain racing, so both are gone. The cases of a region are shared only among one peer's threads.

**We wanted a factor of 3, and got 0.8 to 2.5.** Most of these roots are one cut LP on one piece, which takes 60% to 90% of the time, and 60 ms
links cannot share that. Better trees would not do it either: handed the optimum at the start, eight such files became 1.0 to 1.9 times faster.
What racing does buy is steadiness, since the luckiest seed wins. The LP's own root and seed are still the same for every racer.

| 20 submissions to nine such peers, with lots | One thread | Least | Median | Most |
|---|---|---|---|---|
| blocks-420 | 36.9 | 6.6 | 9.7 | 12.3 |
| towers-750 | 15.0 | 8.3 | 10.6 | 14.2 |
| noisy-360 | 5.8 | 3.1 | 3.6 | 3.9 |
| noisy-240 | 0.48 | 0.62 | **0.71** | 0.91 |

**A search must not take the racers.** Only idle peers raced or asked for tiles, and a search leaves none idle, however hopeless it is. Now a peer that is drawn for either leaves the searches, while those
keep two peers for each that goes. With one for each, nothing would damp a swing, since the counts are beats old. Weighing a search by its forecast was not built: the slowest file is the one that counts, so a long search may be just where machines belong.
Simulated, behind a search that had all 60 peers, 120 s of tiles took 22.8 s by the usual draw between jobs and take 7.0 s now. Behind one that had 120, two presolves keep 17 to 20 racers.

## Challengers

Beside a search, one peer takes up the plan's parts again. It gets at most half of the search's effort so far, and an eighth of what the whole search is
expected to take. It begins no method that would not finish within that.

| Option | |
|---|---|
| Keep the warm race of the peer that made the plan | Not built. It dies with that peer, and the hand-over prunes the graph, which ends the race anyway. A cold start repeats only what was done before the hand-over |
| Close a part's root in the ledger when the challenger solves it | Not built. It would lose no ledger, but could not use a part that has only shrunk |
| **Start from the plan, and replace it** | Kept. Any peer can do it, and one rule serves for a part that is solved, split or shrunk |

A plan wins if it is solved, or if it is a quarter smaller and its search looks four times shorter than the rest of the present one. The first
condition bounds the number of changes, whatever the estimates say. Plans are ranked by the order of magnitude of their nodes, and a winner gets
two more than the plan that it beat. Ranking by generation first would let one peer that was cut off for a day overrule the rest.

| track2-124, one thread, unverified, seeds 0 to 7 | Proved in 240 s |
|---|---|
| No challenger | 0 |
| **Challenger** | 6, in 89 to 170 s |
| And the treewidth program tries random orders for a lighter one | 7, in 69 to 194 s. Not worth its code |

The one seed that stays unproved in all three never leaves presolve: splitting it into regions looks shorter than the search.

It is still a matter of luck, since that program runs near its limit of memory. With a certificate, one of three seeds was proved in 230 s.
Eight peers proved it verified in 33 s, and four with a certificate did not in 200 s, one run each.

**The simulator** replaces plans in mid-search, and catches four planted flaws. 80,000 fresh seeds found [three faults](bugs-found.md), one of them
the test's. After the fixes, 100,000 more from 732000000 broke no promise, through 118,389 changes of plan, counted at each peer.

**The price.** On four searches that no challenger shortens (blocks-420, bip62u, i640-342, cc3-11p), it had taken 4%, 8%, 3% and 9% of one thread's
time by its last turn in a run of 100 s. That is from traces on a busy machine, one run each. `GRIDWISE_LOG=trace gridwise solve` shows its turns.
