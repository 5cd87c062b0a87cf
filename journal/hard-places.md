# Why large places did not close

**Problem.** Regions with a reach stayed 0.01 to 0.03% open in the [endgame](endgame.md), in places that grew to 150,000 rows. We had blamed doubts that multiply. That was one cause of four.

**Decision.** Only the first is mended in 0.4. Remedies for the others are on a side branch of the history (b2f34b09 and 00b3a87d). They came too late to be fuzzed or timed on the older suites.

All figures are single runs on a shared machine. Most replay a root that was dumped as its endgame began, with no checker. Gaps are in hundredths of a unit of cost.

## The causes

1. **A [bug](bugs/large-places-never-converged.md):** on several shards a place never converged. With only that mended, `utrecht-reach50` went from 643,000 to 439,000 in 46 s on four threads. So it is not enough.
2. **The bound lagged by more than the gap.** After a split in Utrecht the LP's own gap was 110,000, and the bound's 250,000 to 500,000.
3. **The tree was short too:** by at least 284,000 of Utrecht's 643,000, by 490,000 of 748,000 in a region with a reach of 30 m, and by 1.38 of 1.64 million in one with revenue.
4. **Splits were blind, and districts multiplied.** In `aachen-reach100` the four best-ranked vertices gained 12, 3, 16 and 24 thousand, as the geometric mean of their sides.
   In Utrecht one vertex gained the same in five leaves, so it had nothing to do with their splits.

## What the branch does

| Change | Gain |
|---|---|
| Runs of 1,500 iterations. It takes 800 | 0.9 s after a split of `aachen-reach200`, a lag of 800 and not 4,800 |
| An idle arc weighs 0.06 in the steps, not 0.015. It takes 0.1 | One round after a split of `aachen-reach100`, a lag of 67,000 and not 175,000 |
| The creep stays at 10^-4. It goes by the gap for each row | 6,600 rows there, not 11,400 |
| Those three, with the bug mended | The region with 30 m closed in 48 s on two threads |
| Trials of up to four vertices, on the nearest 5,000 rows. Threads take leaves from all places | Given the optimum, Aachen at 100 and 200 m took 14 and 9 s on one thread, not 17 and 13. The region with revenue came to 114 in 203 s on one |
| Places are cut into cells of 12,000 rows, where the duals tie them least | Not measured alone. From a good tree Utrecht came to 44,000 in 140 s on two threads |
| The bound is checked and shown between passes | Utrecht showed 0.006% after 206 s and 0.003% after 266, on four cores beside a compiler. It had stayed at 0.027% |
| A search that is given up returns the duals that it took. One that still splits is not idle | Not measured |

**Utrecht was never proved.** In that last run the gap then jumped from 98,000 to 887,000, most likely by a merge. Its optimum lies between 27,921,994.47 and 27,922,596.20.
A whole solve of `aachen-reach100` on two threads took 17 s with the branch, and 15 on an older build.

## What lost

| Tried | |
|---|---|
| The dual simplex method of HiGHS, from cold | It had not solved a place of 5,000 rows after 25 s |
| Long runs and short trials on a fine mesh (b2f34b09) | `drops-demanding`, seed 41, was open at 40 s where it had taken 22. Kept to long chains, both took 27 |
| Another discount or typical dual | No better than changing the duals' share |

## What is left

- The tree gains once in a pass, from one leaf of each place, and a pass over Utrecht takes up to a minute.
- A merge could keep both searches, as the product of their leaves.
- A draft still does not hold the endgame.
