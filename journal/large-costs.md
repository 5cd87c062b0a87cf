# Large costs, and rounding

## The problem

The solver counts in 64-bit integers. It stayed clear of overflow by one rule: all of a file's costs add up to at most
2^58. That refused a file for one penalty on an edge that no good tree uses. It also refused GeoSteiner's
`R25K01EFST`, whose 16 decimals put even the optimum, at 9.9e17 units, past the limit.

The Python package met the rule by rounding floats to 15 digits of their sum, and then said `optimal`. On the streets
of Coquimbo (19,784 edges, with lengths computed as floats), a penalty of 1e12 on 2,000 edges *outside the optimal tree*
changed the answer:

| Terminals | No penalty | With it, before | With it, now |
|---|---|---|---|
| 30 | 58,763.296 | 58,765.092, "optimal" | 58,763.296 |
| 300 | 159,426.524 | 159,429.151, "optimal" | 159,426.524 |
| 3,000 | 463,218.997 | 463,224.609, "optimal" | 463,218.997 |

## What has to fit

| Option | |
|---|---|
| Drop the edges that are dearer than a known tree, and keep the rule | Not enough. Cheaper edges can still add up to any amount |
| 128-bit costs | Not built. Every distance and adjacency list grows, for all files, and `1e300` still does not fit |
| **Cap every edge and every tree at 2^60, and accept a file if a quick tree costs less** | Chosen |

Nothing that costs as much as the cap is optimal, so counting it as exactly the cap changes no optimum. That holds
again after every reduction, and the checker caps alike. A shortest-path tree decides whether a file is accepted, and is
only sought if the costs add up to the cap. `R25K01EFST` then solves to 98.9612133389429435, in 3.5 s on three cores
with overflow checks on.

The price is a rule for whoever writes a sum: see `TOO_DEAR` in `steiner/src/graph.rs`. Most sums needed nothing, since
they are bounded by the optimum or already stop at a cutoff. These did:

- a tree's cost, the sum of the pieces' trees, the edge that replaces a vertex, and the treewidth program's tables;
- dual ascent in a node whose own optimum is past the cap, which now stops there;
- local search, which leaves a tree at the cap alone, and its distances;
- vertices too far away to have a nearest terminal, and the sums of extended reductions and their witnesses;
- a whole solution from parts whose first trees are at the cap. The quick tree stands in for it.

The checker may not cap while costs carry [noise](breaking-ties.md), since then an optimal tree may pass the cap too.

`proofs/dear.rs` scales small cases to just under the cap, adds webs of dear edges, and holds plain runs and certificates
against brute force. `extremes.rs` does the same to larger shapes, against the checker. Run for 25,000 and 3,500 seeds
with overflow checks on, they found no wrong answer and no overflow. They did find [one rejected proof](bugs-found.md),
from duals that ran away. One file, with a tree at 0.8 of the cap, was refused because the quick tree was dearer.

## Tolls

Each group and each prize carried a toll of 2 to 20 times all the costs, so a tree's cost grew as the square of the map. Costs in cents were refused past 1.5 million premises,
or 600,000 with no exchange. The target was five million.

| Option | |
|---|---|
| Three more bits, or 128 | Not built. Every sum in two programs would need a new argument, and the square would still win |
| A toll for each site, of its own way round | Not built. It takes a search for each, and a poor tree would pass through sites all the time |
| A toll of just more than the simplest plan | [The first mend](bugs/a-million-revenues-were-refused.md). It gained a factor of three |
| **One toll that beats the longest way round, and is otherwise as high as fits** | Chosen, for just the files whose ample tolls overflow. So all that 0.3 stored means what it did |

Twice the radius of the streets bounds any way round, and takes one search. With no exchange, one more toll also buys a second island, so the prizes of all islands but the richest are added.
That is inherent in one undirected graph: a country of two rich islands, with no exchange, is still refused at about 400,000 premises in cents.

**What it gives up.** Only an *optimal* tree is now sure to stand for a plan. So a solution's shape is checked and not only its cost (`Model::admits`), and the parts' poor trees may assemble into the simplest plan
(`Plan::is_relaxed`). A job that stopped at a gap with such a tree would show a wider gap than was asked for. But at five million the toll is a sixth of the whole plan, and no heuristic takes a way that is dearer than the way round.

**Probing's kernel** paid a toll of all the streets. With lean tolls its sites share what the map's had, and the checker takes twice the radius too.
We had guessed that a kernel keeps a fifth of the sites, and gave a leaf 9 shares to the hub's 8. It keeps 47 to 57%, and the way to a hanging hub and back is 16. So a leaf has 16. With those, 100,000 premises at a hundred times the costs and with no exchange kept their kernel.

**Evidence.** `proofs/sites.rs` scales 600 small requests to the last factor that is accepted, and holds their plans and certificates against brute force. In 200 of them 60 sites crowd a few corners, so that a plan can cost more than a toll.
`lean_tolls.rs` holds the checker's graph against brute force. `region.py`'s `subsidy` of five million premises (seed 5) is 2.7 GB, with 29.6 million edges. Verified, on two threads of a busy machine, it was read in 48 s,
probed by 426, within 0.33% at 972, and within 0.008% at its limit of 1,300 s, in 24 GB. **It was not run to a proof**, and no map of that size was tried with no exchange.

## Rounding

**Down, not to the nearest.** Then every bound and every certificate for the rounded costs holds for the true ones as it
stands. Rounding to the nearest would need a correction for a number of edges that nobody knows, and a new rule in the checker.

**A status of its own.** `optimal` with a flag beside it would be read as `optimal` by every script that exists.

**How many digits `auto` keeps.** We guessed that the bounds, which start from floats, would be slow to close a gap of
one part in 10^18. Twelve `fibre` and `classic` files got random 25-decimal costs, and were solved on one thread, once each:

| Digits of the tree's cost | 9 | 12 | 15 | 18 |
|---|---|---|---|---|
| Seconds in all | 15.1 | 13.1 | 15.2 | 11.1 |
| Largest gap in the true costs | 3e-5 | 3e-8 | 3e-11 | 3e-14 |

The guess was wrong, so `auto` keeps 17, the most that leaves room for a dearer quick tree.

**Not built: closing that last gap.** Solve again with the tree's own edges rounded up and the others down. If the tree
is still optimal, it is so for the true costs. That doubles the time to gain 1e-13, and fails whenever two trees tie.

**Two trees in the verdict.** At first a fleet kept only the tree that was best after rounding, so `cost` could rise from one read to
the next. The verdict now also holds the cheapest in the user's numbers, and that one is shown. Both only improve, so it is still a lattice.
The other ways were weighed on paper:

| | Why not |
|---|---|
| Keep only the cheapest | A certificate needs the rounded optimum, and so does the check of a claimed end (rule 2) |
| Take a tree only if it is better in both | The result depends on the order of merges, so keepers never agree |
| Show no tree until the end | Stopped jobs can still improve, and two optima after rounding differ before it |

It has two prices. A mark orders trees by a number of 256 bits, so a fleet refuses to drop more than 58 decimals. And a proved verdict is no
longer the last word: a read that overlaps the end may show a cheaper tree than the prover had. So such a job never settles, and is always read from a quorum.
Showing the rounded best instead fails 25 of 600 simulated seeds, and the scenario `rounded-in-faults`. (Smaller graphs did not show it:
their trees improve in steps that drown the rounding.) Letting such a job settle failed none of them, so that price rests on the argument alone.
