# Zero-half cuts that are tight at a tree

**Problem.** `town-15000` and `town-29000` were open after 300 s on four threads, and so were a country's densest towns. [Earlier work](dense-areas.md) had found that cuts were the largest gain, and then that they ran dry.

Figures are single runs on a machine with three or four times as many threads as cores, so they are processor seconds unless they say otherwise. Gaps are in thousands of hundredths, and a street's edge costs about 20.
Two seeds of one setting differ by a third in the gap, so only large gains can be seen.

## Where the time and the gap were

We ran the LP of `town-15000` alone from its eighth round, with no endgame and no heuristics.

| After 112 rounds, or 36 s | |
|---|---|
| Its value below the optimum | 111 |
| The bound's lag behind that | 2.5 |
| The best tree of a whole solve of 100 s, above the optimum | 28 |
| Time | Zero-half cuts 38%, steps 33%, building shards 15%, flows 9% |

So the cuts were missing, and faster steps would have gained nothing: with 1,000 a round for 130 it stopped at the same value. Late eliminations found next to no sum.

**The values said why.** We had pictured odd cycles of halves. But of 2,866 fractional pools, 38 were near a half, and 2,000 were within an eighth of 0 or 1. The values were a tree with a tenth of something else mixed in.
Earlier cuts had only pushed that share down.

A cut that is slack at the tree cannot be violated so close to it. And one that is tight there has exactly one row, or bound, that the tree leaves slack (Letchford and Lodi 2003). That row has a slack of about 0.9.
The search left out every row with more than 0.3, and rounded each arc only to its nearer bound. So it could not see one cut that mattered.

## Decision

Such a row is a *rider* (`lp/equations.rs`, `lp/parity.rs`). Pivots are added to it, and it is never a pivot. Its sum is wanted if the variables fit in the room that its slack leaves, so nothing depends on how small the mixed-in share is.
The best tree is not consulted. The checker needed no new rule.

| The LP's value below the optimum | After about 24 s | By itself |
|---|---|---|
| As it was | 121 | |
| Finer limits on slack, violation and pools, exact flows, and 300 steps a round | 72 | The same code with no rider over a slack of 0.5 |
| **Riders** | 57 | |
| And each arc's farther bound as a rider | 31 | |
| And an order that is random in the logarithm, fewer like sums, and 500 steps | 19 | The order alone took 57 to 34 |

| Then | After 12 s |
|---|---|
| With [cheaper rounds](town-steps.md) | 25 to 35 |
| **Idle rows stay for eight rounds,** and sit out the steps after two. Riders are mostly rows that the LP no longer needs | 16 to 21 |
| **Passes differ** in the longest sum, from 33 to 112, and in their noise | 11 to 14 |
| A sum rides on past a variable that nothing cancels | In other runs, 21 for 26 after 9 s, with two seeds each |

A flow had taken any junction that was nine tenths served for a source. That hides just the cuts that are left here, so the limit now follows the creep, as with a reach. In one pair of runs that was 27 for 51.

Whole rounds now go on until the gap is 0.01%, and take focused runs only where a fifth of the rows is in doubt. A place's visit has twelve rounds and no search for a tree, and by then most of the gap is the tree's.
A hard area of 33,383 reached 0.01% in 15 s for 27. Easier ones were level.

## Where it stands

Verified, by the clock, with [the cheaper steps](town-steps.md) and that day's changes to the endgame. Each had been open after 20 s of one thread, and the first two after 300 s of four.

| Sites | Threads | Seconds | Of the processor |
|---|---|---|---|
| `town-15000` | 6, and 3 | 30, and 67 | 68, and 81 |
| `town-29000` | 6, and 3 | 15, and 50 | 39, and 49 |
| Six areas of 29,197 to 42,785 that no setting was chosen on | 3 | 8 to 47 | 17 to 82 |
| 58,734 and 70,100, a little earlier | 6 and 5 | 31 and 54 | |
| 33,383 | 3 | Open at 70 | |

**Some easier maps pay for it.** These are processor seconds on one thread, for three seeds.

| | Before | After |
|---|---|---|
| `area-18000`, one seed | 11.7 | 6.1 |
| `area-31000` | 22.5, 17.9 and 19.5 | 26.0, 25.3 and 28.5 |
| `leipzig-drops` | 26.1, 30.6 and 30.6 | 30.5, 36.6 and 37.2. A fourth pair was level |
| `aachen-reach100` | 7.0, 6.3 and 6.7 | 8.1, 9.9 and 7.8 |

Leipzig's fifth and sixth rounds take half as long again, and its LP needs hardly a zero-half cut. In the one trace of `area-31000` the last 26 of the tree came after two passes of splits. A slightly earlier build took 18 to 19 s there.
A reach has none of these cuts, and we did not find out whether its loss is from the smaller shards, from the endgame or from luck.

## What lost

None of these was committed.

| Tried | What happened |
|---|---|
| **The same settings for plain graphs and reaches** | `w13c29` was not proved in 24 s, for 0.9. Twelve near variants proved it twice, so it hangs on luck. Two cities with a reach were level together. Those kinds keep their settings, in `tuning/halving.rs` |
| Eliminating the variables of few equations first, for shorter sums | Level at best, and three times the gap with more weight on it. The order by value matters, even among small ones |
| Riders from a slack of 0.02, or only from 0.45 | Twice the gap, and a third more |
| Longer sums alone, with no riders | Four times the entries, and no gain |
| More cuts in a round, from fewer passes | Twice the gap. The cuts that gain are rare, and only more passes find them |
| Choosing cuts by violation over length, and not over its root | A larger gap. Long cuts are needed |
| Slackening each row by its length, so that long ones lose their duals | Level or worse |
| Visits of five rounds, with a search for a tree after each | Each visit begins with long steps and much creep, and spends three rounds on that |
| A creep of at most 10^-4 in places | Level |

## What is left

- **The area of 33,383 is still open,** at best by 30 after 115 s of one thread. Its LP gains under 1 a round, and has true halves in it. A sample once gained 100 there at one stroke, and runs that miss that tree go to cells and stall at 75 to 100.
  Ten times the lines of samples, and a search of a support of 5,000 edges, found next to nothing more.
- **Riders should wait until plain rounds are slow,** which would spare a real region their cost. That was not tried.
- **Eliminations are a third to a half of a round** on one thread, at 200 ns for each sum. Most riders come to nothing, and we found no way to tell which beforehand.
- The last witness and its check take 4 s of a large town's 31, on one thread.
