# A root closes itself, place by place

**Problem.** A region's root came within 10^-5 of the best tree, [searched its hard places](cases.md), used that only to rule out arcs, and gave way to the reductions.
The same places then came back in a cold root, often twice. A map with a reach branched instead, and each node passed over the whole map.

We had meant first to carry the rows across the reductions. But the traces showed that the cold roots spent their time on the hard places, and not on their first rounds. So that was not built.

**Decision.** Once whole rounds stop paying, a copy of the LP goes on in *passes* that touch only where the gap lies, until the root is closed (`lp/cut_lp/endgame/`, switch `cases`).
The checker needed no new rule.

1. **The gap is a sum of terms.** Against the best tree it is each row's dual times the tree's slack, plus each arc's reduced cost where that has the wrong sign (`lp/place/ledger.rs`). So we know where it is.
2. **Spots** at which only the duals lag get steps that start from the tree itself, with no discount. Those make no noise of their own. A run leaves a third to a thirtieth, down to 0.1 in 10^10.
3. **A place** lies around values that differ from the tree. It becomes a small LP, and is split if its own rounds do not close it. Places share the spare cost of the arcs that their long cuts have in common, so they run side by side.
4. **A search is kept as a change of costs.** Each arc pays it the most that any leaf takes. The rest of the LP goes on with what is left, and a later pass takes the leaves up again under the new costs.
5. **The leaves' values go to the heuristics,** and to flows over the whole map, since a place cannot see the cuts round districts.

If four passes gain under 15%, it rules out what it can, and the root goes on as before.

## Where it stands

Single runs, verified, on a machine so crowded that the same work took from one to three times as long. *Before* is 58f3f422. *After* also has the other changes to the solver of the same hours.

| Seconds on one thread, side by side | Before | After |
|---|---|---|
| `leipzig-drops` | 54 | 41 |
| `region.py`, 100,000 premises with drops, seed 2 | 81 | 69 |
| The same with 6,000, seeds 1 and 2 | 2.9 and 2.2 | 2.6 and 2.4 |
| `aachen-reach100` | 46 | 20 |
| `aachen-reach200` | 29 | 30 |
| `lauf-reach100`, and `aachen-revenue` | 9.7 and 6.1 | 9.6 and 6.5 |

**The targets of 60 s and 2 s for `region.py` are missed.** In the most crowded hour seeds 1, 2, 3 and 8 with drops took 95, 87, 85 and 109 s. Seed 8 played no part in the tuning.
In a quiet hour the build before had taken 106, 54 and 64 s for the first three. Renumbered, seed 1 took 90 s and `leipzig-drops` 71, beside a compiler.
`subsidy` took 34 to 38 s on three seeds, and `unserved` 8. `utrecht-reach50` is still open: after 127 s on three threads its gap was 0.008%, nearly all in one place of 113,000 rows.

By itself, on 14 pieces of 13,000 to 67,000 edges from `region.py`, an early form took them from over 78 s to 49. About 25 s of each are the rounds before it. The worst piece went from over 20 s to 8.
On `leipzig-drops` the root closed 3.6 s after its first focused round. On `drops-demanding` it closed 17 s after the fourth round of sweeps.

## What mattered

| | Without | With |
|---|---|---|
| Spots are polished on the whole LP, from the tree. As one more small LP with the usual discount, they made as much noise as they removed | `leipzig-drops` closed 13 s after round 8 | 3.6 s. The next row came with it |
| The duals' share of a place's steps shrinks with its gap | Values crawl across a near tie | |
| The dual that a row has in every leaf stays with the whole. A stuck place joins the search that it leans on | Stalled at 46 cents, in three places on one search's long cuts | Closed |
| A split is judged by the saddle value, and the latest LP is kept. Zero-half cuts renew the bound's lag in every round | One good split of `aachen-reach100` was refused three times. Over 30 s, and 42 for eight pieces | 19 and 34 s |
| Two searches that block each other are merged | A region of 40,000 premises stalled at 7,100 | Closed in four more passes |
| **It waits for a gap of 0.05%, or for a settled LP** | A region with a reach of 30 m began 3 to 6% short, and was open after 125 s | Proved in 74 s, on three threads |
| With threads, trees are sought beside the next pass, and in the leaf with the fewest fractional values | `aachen-reach100` took 18 s on four | 11 s. `aachen-reach200` stayed at 22 |
| Vertices near large terms are split first | Four of six maps were still open at 25 s | Two of those ended, in 23 s and by stalling in 20. The others were level |

Not measured by themselves: joining the edges of a place's chains (72,000 edges became 50,000), splitting several leaves at once, moats, and a witness and check of each leaf in its own size.

**The start was the costly mistake.** The creep runs out when few cuts are violated for each sink, and with a reach that happens while a whole town is still cut off. The place at its link has 200 rows and half the gap,
and takes all around it for the root. Splits then stood in for cuts: 41 leaves, which later grew to 43,000 rows each. With moats such a place was gone after four passes. Focused whole rounds are still better at it.

## What lost

| Tried | |
|---|---|
| Starting at a shortfall of 0.01 or 0.03 | 58 and 70 s for eight pieces, against 42 |
| Places only where values differ by 0.05 or more | 61 s |
| Four edges of margin | Most of a region's doubt became two places |
| Keeping two large places apart where only their margins touch (a7ba612f) | A fifth to two fifths more work on two regions. They block each other, and are merged later |
| Giving a place that has most of the rows the whole map (b1c1c2bf) | A tenth more work. It had hidden a fault: polishing ignored the searches' charges along chains |
| Starting a place from the tree, so that ties fall away | The same places, a pass later |
| Patches alone for the better tree | They missed a gain of half the gap or more, which the search of the support found |
| Plain graphs that cannot be focused | `towers-900` went from 2 s to over 12, and `w13c29` from 1 to 4. They have no endgame |

Twenty other settings of rounds, creep, shares and budgets were within the noise.

## What is left

[A later look](hard-places.md) found other causes of the first three.

- **The largest place is the critical path.** Doubts that hang together by a long fractional road make one place of 20,000 to 50,000 rows, in which they still multiply. One split takes 1 to 3 s. A leaf could have an endgame of its own: the checker takes several cases in a side.
- **Aachen with a reach of 100 or 200 m is one place.** Its 4 to 13 leaves are a plain branch and cut, and most of the time goes before the tree is optimal.
- **A merge throws away too much.** Once it took the gap from 2 to 279,000, and five passes to get back.
- **A mesh's places are nine tenths long cuts.** Their idle arcs could be left out.
- **Places do not go to the fleet.** All but the largest few end within a second, and those need threads.
- **A draft does not hold the endgame,** so a death costs all of it. Nor does the shown bound rise meanwhile.
