# Closing a dense area

**Problem.** With [good trees](fusion.md), an area of 15,000 to 25,000 premises came within 0.01% in 5 to 12 s, and then stayed open. All its doubt was one place of 15,000 to 35,000 rows, in which a split gained 7 to 15%, and the leaves multiplied.
Yet whole rounds with zero-half cuts alone were still gaining after 45 rounds, and were ahead of the endgame at the same time. So the cuts were not exhausted. They were weak, few and dear.

Figures are single runs on one thread of a busy machine, where the same work varies by a third. Gaps are in thousands, of costs in hundredths. A change of any constant moves a proof's time by a factor of two either way, so only large gains can be seen.

## What was built

1. **Odd arcs are rounded in pairs** (`lp/evening.rs`). A site's row has both directions of a street. The used ones cancelled, and each idle one was rounded up by itself. So the LP turned the street, and was paid twice.
   Now all odd arcs of a chain are paired, and so are those on either side of a junction. A high one is rounded down by the row that enters its head once. The checker needed no new rule.
2. **More sums count.** A sum's variables may add up to 0.9, a cut need be violated by only 0.05, rows about a junction may have a slack of 0.3, and the order of the elimination is far more random. Shorter sums are preferred.
3. **Twins are eliminated once.** The ten sites between two streets give the same equation. A sum then yields two cuts, of twins drawn at random.
4. **A town gets these cuts in every round,** from about the fifth, and a place of a town is split only after five rounds that together gain under 6%.
5. **A search may spend on new splits what it took to wake its old leaves,** and splits as many leaves at once as it has pairs of threads.

| An area of 15,490 premises. The LP's value below the optimum | Round 15 | Round 25 | Round 35 |
|---|---|---|---|
| As it was | 220 | 166 | 132 |
| Pairs along a chain | 176 | 128 | 106 |
| And the row at a high arc's head | 157 | 128 | 107 |
| **And pairs across junctions** | 177 | 116 | 93 |
| That, with a noise of 15 for 5 | 111 in round 18 | 82 in 28 | 71 in 37 |
| That, with a slack of 0.15 for 0.05 | 135 | 95 | 74 |

| | Without | With |
|---|---|---|
| 2 and 4, on an area of 17,307 | Open after 40 s | Proved in 12 to 19 s |
| 3: equations, and milliseconds for one elimination | 17,800 and 23 | 8,300 and 11 |

An elimination had been three fifths of a large area's round. With 3 a round gains a little less, which the second cut of each sum makes up for. The last change was not measured by itself.

## A city's one place

From 40,000 premises on, the place that the cuts left had 50,000 to 130,000 rows, and five to ten doubts that had nothing to do with each other. Each leaf repeated all of them.

6. **Such a place is never split whole.** It gets its cuts whole until a pass gains under 15%. Then it is cut into *cells* of 12,000 rows, where the duals tie it least, and each gets a search (`endgame/cells.rs`, after b2f34b09).
7. **A search that is given up leaves its own rows.** It had left only its duals on the whole's rows, but most of a leaf's dual lies on cuts that it has found again for itself.
   The leaf that has all its vertices rules out no arc, so its rows hold for all trees, but for those that rest on a cut round such a vertex.

| The area of 22,904 | Gap after 25 s | A merge takes the gap | Proved in |
|---|---|---|---|
| Without either | 115 | | Open after 50 s, at 28 |
| 6 | 6 | From 2 to 2,029 | 57 s |
| 6 and 7 | 9 | From 0.7 to 119 | 41 s |

## Other changes

| | Gain |
|---|---|
| From four threads on, a town's first rows are the cuts round each site's drops, with no ascent | The first round of 92,840 premises begins 1.5 s sooner, and it needs one or two more. On four threads that is level to 0.1%, and the first 5% comes about a second sooner. On one thread real maps were 20 to 40% slower |
| A check that runs beside the race waits far less, and a gap is news down to 0.01% | Not measured by itself. On two threads the shown bound had lagged by four rounds and more |
| A large map whose sites have dozens of drops gets its LP first. Along nearly free ducts, a test by distances has a witness of hundreds of vertices, and 380,000 of those took one thread 7 s | `ducts` of 100,000 premises reaches 0.1% in 17 s for 27, and is proved in 26 for 28 |

## Where it stands

Single runs of 2c7f345b, verified, on four threads of a busy machine. *Before* is 898ca383 on one thread.

| Seconds | A checked 5% | The proof | Before |
|---|---|---|---|
| `area-18000`, and the same with prizes on junctions | | 8.8 and 25 | 25 |
| `area-31000` | | 11.4 | 40 |
| 100,000 invented premises: `scorched` | 4.4 | 17.3 | 42 |
| `footprint` | 4.1 | 17.0 | 57 |
| `ducts` | 3.4 | 14.3 | 33 |
| `passed`, which has a reach | 6.5 | 26.6 | 70 |

The two forms of `area-18000` had the same kernel [when last compared](large-areas.md), so we take their difference for luck. That was not looked into.
On one thread `area-31000` took 16 s, and areas of 17,307, 22,904 and 40,795 premises 12, 41 and 43. All three had been open after 40 s, as had one of 15,490, which then still was, by 0.6.
One of 92,840 showed 0.1% after 11 s on four threads, and 0.01% after 30. On one thread it had had 0.2% after 40 s.

Against 0.5, samples of five suites took 0.96 (`fibre`), 1.00 (`pace`), 1.04 (`classic`), 0.96 (`tariffs`) and 1.02 (`branching`) of the time. `G105` took 2.4 s for 2.8. No technique was ablated on those.

## What lost

None of these was committed.

| Tried | What happened |
|---|---|
| **Starting a place's steps cool.** The bound's lag goes with the duals' share, and each visit spends six to ten rounds on lowering that from 0.2 | The lag was gone, and so was the progress. Of four areas three were proved in 21 s from 0.2, one from a cooler start, and none from the one that looked best in a trace. With a low ceiling too, a gap of 8 took 200 rounds to close. [Supple steps](supple-steps.md) are the right cure |
| **Cells for the cuts too,** from round 4 or from the first pass, at other borders in each | At a border the values go their own way, and the cuts found there are of no use. On 92,840 premises and four threads the gap after 27 s was 4,100, against 1,760 by whole rounds. On 22,904 it was 165 to 280, against 102 |
| Longer sums, or a smaller price for each row in one | Cuts of twice the size, for no more gain |
| Going on with a sum that is already wanted | Level |
| Splitting where a whole street shares a value, by its cost and its cuts' duals | Worse on two areas of four |
| Making those witnesses on all threads, and sparing the checker an edge between two hubs | 5.5 s for 7. The checker still follows every walk |
| A creep of at most 10^-4 from the first pass | Level |
| Twice or three times the iterations, a lower first creep, or a faster fall of the duals' share | Level, to 0.1% and to 0.01% |

## What is left

[A later census](dense-areas.md) took up the first and the third.

- **A search can still swallow its neighbours.** In an area of 56,101 premises one cell's core grew to 90,000 rows, along the trunks that its leaves turn, and the gap stayed at 0.001% after 100 s on two threads. A leaf needs cells of its own.
- **Places do not go to the fleet.** A cell needs only its small LP, but is tied to the planner's rows by their numbers.
- **Splits are blind on one thread.** A place of 8,000 rows took 29 leaves.
- Half of the time to 0.1% is spent before the third round, in reading, probing and the ascent. No function there has 7%.

## Plain graphs keep three older settings

Those samples had missed `w13c29`. Release 0.5 proves six labellings of it in 1.1 to 1.9 s, and with these settings none was proved in 10. We first took that for luck, since its LP only just reaches the optimum, and then blamed the twins.

With all of 0.5's settings three labellings were proved again. Leaving each one out showed which it needs: sums of up to 80 variables, rows about a vertex only up to a slack of 0.05, and for one labelling a noise of 5.
A graph with no chains now has those three.
