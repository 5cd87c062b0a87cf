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

## What lost

None of these was committed.

| Tried | What happened |
|---|---|
| **Starting a place's steps cool.** The bound's lag goes with the duals' share, and each visit spends six to ten rounds on lowering that from 0.2 | The lag was gone, and so was the progress. Of four areas three were proved in 21 s from 0.2, one from a share eight times too low for that, and none from the one that looked best in a trace. With a low ceiling too, a gap of 8 took 200 rounds to close. [Supple steps](supple-steps.md) are the right cure |
| **Cells.** A city's one place was cut where its duals tie it least, into cells of 4,000 to 12,000 rows, at other borders in each pass | At a border the values go their own way, and the cuts found there are of no use. On 92,840 premises and four threads the gap after 27 s was 4,100, against 1,760 by whole rounds. On 22,904 it was 165 to 280, against 102 |
| Longer sums, or a smaller price for each row in one | Cuts of twice the size, for no more gain |
| Going on with a sum that is already wanted | Level |
| Splitting where a whole street shares a value, by its cost and its cuts' duals | Worse on two areas of four |
| A creep of at most 10^-4 from the first pass | Level |
| Twice or three times the iterations, a lower first creep, or a faster fall of the duals' share | Level, to 0.1% and to 0.01% |
