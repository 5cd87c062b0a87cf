# Searches that block each other are merged without loss

**Problem.** `town-15000` and `town-29000` were open after 240 s on four threads. A trace showed what held them. The larger had its best tree after 47 s, and a gap of 110 after 57, in five searches of 4 to 9 leaves.
Then two were merged, which dropped the smaller, and the gap was 98,000. It came back to 52, and the next merge made it 360,000. In the smaller town merges took it from 97,000 to 536,000, and from 32,000 to 166,000.

**Decision.** A merge keeps both searches (`endgame/merge.rs`). Each leaf of the one that is blocked takes the other as a *lemma*, which changes no bound. Only a leaf that the lemma still blocks gets the lemma's splits.
The checker works a lemma out once, and [a leaf names it](../crates/proof/spec/certificate.md#cases-within-a-dual).

Gaps are in hundredths of a unit of cost. Figures are single runs, verified, on a machine with two to five times as many threads as cores. So they go by counted work, of which a core does about 0.8 billion units in a second.
A proof's work varies twofold with any change.

## Four ways to merge

All are from before the [cuts that are tight at a tree](zero-half.md), on four threads. With those most towns need no merge at all.

| `town-29000` | Billions | What happened |
|---|---|---|
| Drop the smaller search | Open at 247 | As above |
| The product of their leaves (*Merge two searches as the product of their leaves*) | 69 | The first proof. But in `town-15000` nine leaves times six took 58 s to wake, and each further merge would multiply again |
| A lemma, copied into each side that has it (*Merge two searches by making one a lemma of the other's leaves*) | 83, and 137 on eight threads | The copies multiply in the proof. One check took 25 s, and the other ran out of 12 GB |
| **A lemma that the checker keeps** | Not timed alone | Each leaf is checked once: 18 in `town-15000` with a merge and cells of 3,000 rows |

The product was the quickest in that one run, since it never waits a pass to unfold. It lost for its growth. The new rule had [a bug](bugs/lemmas-wrapped-the-bound.md).

**A blocked leaf is easy to tell.** Its values pay the neighbour 10 to 400 times its own gap more than the tree does: 127,000 for a gap of 500. In one town we split such leaves for four passes, from 7 leaves to 16, and gained nothing.
Now such a leaf is not split, and the merge comes in the same pass, once the neighbour has under half its gap or is blocked too. At first any idle neighbour would do. That made a search with a gap of 147,000 the lemma of one with 9,000.

## What else held a town

| Cause | How it showed | Change | Billions, before and after |
|---|---|---|---|
| **A step waited for its slowest leaf** | One leaf with a gap of 10,000 had six more rounds, while the worst had 58,000 and three threads idled | A step is one round for the worst leaves and sides. A side's first round seeks no zero-half cuts, which were its parent's | `town-15000`: 102 and 80 |
| **The duals' noise kept up the gap that set it** | The lag of a leaf of 50,000 rows is about 7,000 times the duals' share, and that share went by the gap. One stayed at 500 for ten rounds. Closing took half of the solve | The share is less in a large place, and halves in each round of a leaf that is closing | `town-15000`: 80 and 59. A town of 43,000 sites: 48 and 62 |
| **The guess at the LP's own gap was too low by the whole gap** | The discount lifts thousands of idle arcs, which cost 2 x 10^7 times the creep together. A true gap of 220 looked like -90, so the place cooled for dozens of rounds, and was never split | The guess leaves those values out. A leaf is split if 35% of its gap is the LP's own, not 50% | On two or four threads before, and on one after: 63 and 16, 35 and 14, 62 and 30, 59 and 48 |
| The endgame gave way | Never in these traces | With drops it goes on while a pass adds leaves. Cases lie 24 deep, not 16, and a search has 256 leaves, not 64 | Not measured |

The second change made the third cause worse, which is how we found that.

`utrecht-reach50`, which had [never been proved](hard-places.md), took 94 s on six threads with all this. It had no merge, and we did not find out which change did that.
Twelve cities and small towns took the same work as before within a tenth, but for `aachen-reach100`, with 5.5 billion for 3.6, and `aachen-revenue`, with 0.5 for 0.7.

## What lost

| Tried, on `town-15000` with one thread, against 48 billion | |
|---|---|
| No screening | 69 |
| Screening six vertices | 51, with 7 leaves for 9 |
| Letting a settled leaf sleep when its core grows, as with a reach | 69, with 14 leaves |
| A cool first round when a place is taken up again. That round multiplies the gap by up to eight, and we took it for waste | 62, and a third to two thirds more in three other towns. The long steps move the values across ties |

- **A side's first round says little.** Of 24 vertices, the best took its side from 193,000 to 175,000 in one round, and to 41,000 in two. Those near a half gained least, about 12,000 a side.
- **Steps on the doubt alone** saved a tenth of a side's work, since most of its rows are in doubt.
- **Not built:** one LP over all leaves, in which the charges are duals, so that neighbours would negotiate in every step. Its leaves need a weight each, which the steps do not have. Nor pseudo-costs, with ten splits in a town.

## Cells, again

With the better cuts a town's doubt falls apart by itself, and what stays together is one doubt. In the hardest town of three countries, with 33,000 sites, cells of 12,000 edges grew over each other to 50,000 and 75,000, where the whole doubt had 31,000.
So cells now have 50,000 rows, not 20,000, and a place of up to 100,000 is searched as one. It is also split sooner, which uses more threads than its rounds can.

| Its gap after about 100 billion units, in two runs on two threads | | |
|---|---|---|
| Cells of 20,000 rows | 99,000 | 62,000 |
| Of 50,000 | 28,000 | 40,000 |

On one thread, `town-29000` took 23 billion for 30, and three other towns the same as before or a little less. Two more were unfinished with either when we stopped them.
In the same change, a pass that has split a town's leaves widens its cores by one edge at most, and a leaf screens up to twelve vertices if there are threads for them. Those were not measured alone.

## What is left

- **That town of 33,000 takes 109 s on eight busy threads,** and 195 billion units, in the one run that we let end. The aim was 60 s. Its best tree comes late: three to five times it gained 10,000 to 52,000 after the splits had begun.
  And a round of one leaf passes over 90,000 rows for about 100 fractional junctions, so a split costs 7 to 10 billion units.
- **A search's exact bound can be a few units below its own account.** It was 2.5 in `town-15000` with tiny cells, and the whole bound was 24 short in a town of 70,000. The root then rules out nearly all, and the rest begins cold: 3 s in both.
  A recount in floating point, in the whole's numbers, agrees with the account. So the loss lies in how `exact_dual.rs` prices a leaf. No bound is wrong by it.
- **A leaf has no endgame of its own,** so doubts still multiply within one search.
- **The checker takes a dual's leaves one after the other,** at 0.1 to 0.3 s each. That town's last 9 s went into its proof and the check.
