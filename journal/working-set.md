# A reach's steps run on a working set

**Problem.** Invented cities with a reach of 200 m stayed open for minutes, and `utrecht-reach50` had never been proved. A trace of each leaf's rounds showed runs of only 100 to 550 steps,
at 450 to 900 microseconds each, after which the bound lagged by 20,000 to 60,000. A split gains about 40,000.

[The earlier limit](supple-steps.md#the-limit) was for 37,000 variables. Such a city has 60,000, since each cut round a site crosses some 35 chains, each at a point of its own. With their state that is 3 MB, and more than a core's cache.

**Decision.** A variable of a chain says that cable goes at least so far. To end just there has a reduced cost, and for five points in six that is several typical duals, which no run moves it by.
Such a point now shares the variable of the next one that is kept (`lp/working_set.rs`). The set is chosen anew for each run. The exact bound still goes over all arcs, so a wrong set costs only a round.

It gains twice. A step is cheaper, and a row's step is longer, since fewer idle variables weigh on it.

| `city1-reach200`, in the endgame's first rounds | Variables | Entries of both products | Microseconds a step | The bound's lag |
|---|---|---|---|---|
| All points | 60,000 | 300,000 | 450 | 9,000 to 66,000 |
| A margin of three typical duals | 25,000 | 260,000 to 340,000 | 250 | 6,000 to 24,000 |
| **Of one** | 11,400 | 170,000 to 220,000 | 120 | 3,000 to 25,000 |
| Of 0.3 | 7,200 | 150,000 to 200,000 | 100 | Up to 370,000 after a split |

[An earlier try](supple-steps.md#what-lost) left out only the idle ends of chains, and the duals ran into them. Two things prevent that here. A violated row keeps its cheapest arcs, however dear those are. And the set waits until the creep is small.

**The limit.** A step's 190,000 entries take two loads each, which at two loads a cycle is 65 microseconds. So it is within a factor of two of that, and flows now take as long as the steps.

## What each change gained

Single runs on one thread are on a machine so busy that the same work took from one to 1.5 times as long. Percentages are from 166 solves of real cities on eight threads of an idle machine, with 13 settings drawn at random. Their standard error is 5.

| Change | By itself |
|---|---|
| **The working set** | 19% of a real city. With the next row, Utrecht was proved in 64 s on three threads, where it had been open after 200 |
| **A closure spends its gains in one pass** (`heuristic/closure.rs`). Each small gain along a street had searched that street again | It had been 23% of `aachen-reach200` since [fusion](fusion.md), and is now under 1% |
| Whole rounds go on to a gap of 0.1%, and not 0.3% | 13% |
| **A leaf that is closing gets no new rows,** and its duals' steps are halved. Each round's cuts had renewed its lag | One to five rounds, where it took five to twelve |
| A settled leaf is not tightened again in each pass. A split is kept if both sides gain 5%. A search's budget grows with its leaves | With the last row, `city1-reach200` went from 54 s to 30 or 40. Real cities have too few leaves to show it |
| A check of the bound counts the leaves in its work | It had been 8 s of those 54. Not timed alone |

All together, on an idle EPYC against 80ce878d, eight requests on real cities took 4.2 s for 5.0 on eight threads, as a geometric mean of two runs each. The worst run was 16.2 s for 10.9.
On one thread they took 5.0 to 13.4 s, for 6.1 to 23.2. Utrecht was proved in 151 s on one busy thread, before the last changes. **On 32 threads it was still open at 60 s,** in the only run, which had no longer limit.

## What lost

None of these was committed. Each was a few lines.

| Tried | What happened |
|---|---|
| The working set along streets with drops | Half the variables. `leipzig-drops` was level, and `area-18000` stalled where it had taken 11 s |
| The same in a mesh's places | Only a fifth of the entries go. An ascent's nests leave most of their arcs tight |
| The set from the first round | Level. Those rounds wait for cuts |
| Supple steps in three or four stages | No less lag |
| Cells of 2,500 rows, each with its own search | They block each other, and the gap grew. A reach ties all of a city together |
| Only zero-half cuts, for 30 more rounds | They took a third off the LP's own gap, and then nothing |
| Two rounds for a side, and not three | 11% slower |
| Eight times the creep in flows, three times the nested cuts, twice the zero-half cuts, half the patches' budget | Level, in 87 solves |

## What is left

- **Invented cities at 200 m are still a search of dozens of leaves,** at 2 s a split. Of four, one is proved in 30 s on one thread. The second was 0.017% open at 150 s, and the others further off.
- **Leaves could go to idle peers.** That was not built. A visit's graph is about 12 MB and a leaf 2 MB, for 0.8 s of work, and a third of the time is outside the leaves. We expect a factor of two from five helpers.
- **[Strong branching](dense-areas.md) should be used here too.** It took those eight requests from 4.2 s to 3.6 on eight threads, and the worst run to 10.6. It came too late to be tried on one thread or on a region.
- The last check goes through the leaves on one thread, which is 7 s of Utrecht's 64.
