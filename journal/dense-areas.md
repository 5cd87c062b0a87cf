# What kept a city's areas open

**Problem.** No country had been proved. A million premises came within 0.002%, and then waited for areas of 27,000 to 118,000 sites. We wrote the areas of one run to files, with their borders' prices, and traced each by itself.

Figures are single runs on one thread of a busy machine, unless they say otherwise. Gaps are in hundredths of a unit of cost, and an edge costs about 20,000 of those.

## The census

About 30 areas have over 12,000 sites. Most of those are proved in 2 to 10 s, and so is one of 40,825. Seven are hard. One of 27,317 took 117 s, and those of 56,101 and 100,535 were open when we stopped them.

| Suspect | What the traces showed |
|---|---|
| **The incumbent** | When the splits began in the area of 56,101, the tree was 140,000 dear, of a gap of 205,000. A leaf that holds a better tree cannot close, so it was split again and again |
| **Splits on ties** | In the area of 27,317 about 8 splits were needed, and 33 leaves were made. A side's guess is too low while its steps are long, and that passed for a gain |
| **Too few cuts** | Twice the eliminations for zero-half cuts was the largest gain of all. We had thought them exhausted |
| **Cores that swell** | A cell of 20,000 rows had 90,000 after one more pass. A stuck place joined the search that it leant on, whatever its size |
| The LP's convergence | Runs twice as long gain 8% |
| Reductions that do not bite | True, and no cure. A gap of 200,000 rules out 1% of the idle edges, and one of 1,500 rules out 58% |

## What was built

1. **Samples extrapolate** (`rounding/guide.rs`). Where the values are a mixture of the best tree and a rival, the rival lies beyond them on the same line. So each sample takes them to be up to six times as far from the last tree.
   This replaces the powers of a half-used street. In that area of 56,101 the first search gained 70,000 to 77,000, and not 9,000.
2. **Strong branching** (`endgame/screening.rs`). Three vertices get one round for each side, and are held against the worst side seen. With more threads it is up to six, at once.
3. **A place with drops gets eight eliminations** in a round, runs of twice the length, and three times the work for splits. Cells have 20,000 rows, and wait until the cuts stall, though some small place has a search.
4. **A search takes in other doubt only up to two cells' size.**
5. **The likeliest places are searched first for a better tree.** That had been written long ago, but no visit ever reported its gap, so all places seemed alike.
6. **A city's one place gets twelve rounds in every pass, and no cells until a pass gains under 3%.** The limit had been 15%, with visits that ended after a few rounds.

## What each gained

A proof's time varies twofold with any change. So 177 solves of six hard areas each drew 38 settings at random, on 32 idle cores, and we fitted the logarithm of the time. An open solve counted as about twice its limit of 150 s.
The standard error is 4 to 6%.

| Setting | Time |
|---|---|
| Six eliminations for three | **-28%** |
| Screening three vertices. Six, and ten | **-21%**. -5 and -6% |
| Three times the work for splits | -12% |
| Three rounds of patience with a place's cuts, for five | -9% |
| Runs of twice the length. Of 3.5 times | -8%. -7% |
| Cells of 20,000 rows for 12,000. Of 32,000 | -7%. +4% |
| A core grows where a leaf differs by 0.15, and not 0.05 | -7% |
| The likeliest places first | -7% |
| Extrapolated samples | +5%, so no gain in a proof's time. In 730 trials of the sampler alone, with equal work, they found a tenth more of the best gain seen |

Sixteen and forty eliminations were no better than six, on one area. Item 4 was not in that trial. On the area of 100,535 it made the second pass over the cells take 37 s for 56, with growth into other cores barred in both, and left the same gap.

**Item 6 came last, and we had it the wrong way round.** We had taken the gap at which the cuts slowed down for the LP's own, and worked on the searches. But cuts go on gaining 5 to 10% in a pass, for a fifth of what a pass over cells takes.
They also break the doubt up where it really is loose. With no cells at all, the area of 56,101 was proved 49 to 59 s after its first pass began, in four runs with other settings. With cells the best had been about 100, and 29 of the trial's 31 solves stayed open.
On the area of 100,535 they took the gap from 252,000 to 90,000 in 250 processor seconds, of which the tree gave 45,000.

## Where it stands

Single runs, verified, on one thread. The first five rows are the areas that the settings were chosen on, and no fresh country was tried.

| Seconds to a proof | Before | After |
|---|---|---|
| 27,317 sites | 117 | 22 |
| 38,688 | Not timed | 57 |
| 44,244 | Not timed | 51 |
| 56,101 | Open at 114 | 85 |
| 100,535, on two threads | Open | Open after 900 processor seconds, by 2,500 |
| 21,804 and 40,825, which are easy | 2.1 and 5.3 | 2.2 and 6.0 |
| `area-18000` and `area-31000` | 12.1 and 19.3 | 11.9 and 21.2 |
| 100,000 premises: `scorched`, `footprint` and `ducts` | 33, 28 and 22 | 27, 26 and 22 |

A country of 300,000 premises, solved whole on three threads, was still open after 300 s. Its last pass had left 31, and two merges had taken a third of the time.

## What lost

None of these was committed.

| Tried | What happened |
|---|---|
| **Giving way to the reductions** at a gap of 1,500, in place of a merge | The area fell into pieces of 17,000 and 24,000 edges. But the hard districts are all ties, so they stayed, and began cold |
| **Negotiating in place of a merge.** A search that charges a stuck neighbour's solution more than the tree gives some of that back, by a subgradient step | A gap under 200 halved every two passes, and the giver always closed again. From 5,000 on the gaps only went to and fro. For small gaps alone it was level |
| A last cool run for each leaf, to take its lag away | +10% |
| Keeping a split only if both sides gain | Level |
| Trying first the vertices that other leaves were split on | Level |
| Searching the support though the samples had gained a little | +9% |
| Cells of 5,000 to 8,000 rows | All grew to the whole district, and overlapped |
| Barring a core from other searches' cores | Shorter passes, and as many more merges |
| A wider dispute, more lines of samples, three times their work | Level |

## What is left

[Lemmas](lemmas.md) have since made a merge lossless.

- **Neighbouring searches still block each other.** Each leaf solves all of its place again, so a search's charges freeze its whole core, though its splits move only a part of it. A neighbour then finds ties everywhere in there, and grows into it.
  The gains of four vertices in one cell nearly added up, so searches that kept to their splits' own surroundings would not need to multiply. Charges as rows with a multiplier of their own would do the same.
- A merge still drops the smaller search. Late in a large area, a gap of a few thousand or less then costs minutes. Negotiating should be tried again there: the trial had few such merges.
