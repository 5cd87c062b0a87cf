# Splitting at separators of a few vertices

**Problem.** Hard districts that share a few towns were searched as one, so their trees multiplied: four of the six `shared`
and `trunks` maps were unproved in a minute, though each district takes milliseconds. And on track2-198 the reductions
left 14,567 edges where SCIP-Jack leaves 6,623, since many small sides hang on three to six terminals.

Times are seconds of one thread on a loaded machine, and vary by up to half. It rests on one fact (Polzin and Vahdati
Daneshmand 2006): what a tree does in a region depends only on which boundary vertices the rest of it uses, and which of those it
joins. That is a *case*, and it is a plain Steiner problem, with each block merged into a terminal. Boundary vertices need not be
terminals, so a few links are a separator too.

## Hard regions: solve only the cases that decide (`regions`)

Six terminals have 203 cases, and ten have 115,975, so they cannot all be solved. Instead each region keeps a bound for each way
in which *its own* forest can cross. A dynamic program finds the cheapest choice of crossings that makes one tree. If some crossing
in it has no known forest at that cost, one case is solved that would raise it, and so on until the choice is a real tree.

1. **One case bounds many crossings.** Any forest that connects a case's blocks costs at least its optimum, plus one edge for each cycle that
   the two close. That edge costs at least the bottleneck between the boundary vertices. At a flat rate this is exact.
2. **The case that asks least is solved**, of those whose best known tree would suffice if it were optimal. Known trees are mended to fit a new case first.
3. **Ties go to known forests.** A crossing that cannot really be had is then never chosen twice, and needs no proof that it cannot.
4. **Only a representative set is joined**: 2^(k-1) crossings of k terminals, or 3^k / 2 of other vertices (Bodlaender, Cygan, Kratsch and Nederlof 2015).

A district with 52 cases took about 13 searches, one with 877 about 15, and flat-rate ones with 4,140 took 1 to 6. The forecast takes 2.5 times the fourth root.

| At 749fcc2 | With both | With neither |
|---|---|---|
| `shared-78`, `-105`, `-126` | 0.09, 0.11, 0.20 | 0.58, 4.0, 16 |
| `trunks-66`, `-87`, `-111` | 0.10, 0.10, 0.39 | 0.11, 0.18, 0.69 |
| A chain of twelve districts | 0.36 | over 20 |
| A ring of five that one exchange feeds | 0.14 | over 20 |
| A tree of seven, with 6 to 8 towns on each border | 0.85 | 9.9 |
| Two sparse districts on three vertices | 15 | over 20 |

Five relabellings of five such maps stayed within a factor of 1.9. Three threads gained only 17% on a ring of four districts, since most cases depend on the one before.

| Design | Widest boundary | A ring of four districts, with 8 and with 10 shared towns each |
|---|---|---|
| A bound for each case, passed down the lattice of partitions; every pair of crossings joined (ef36595) | 8 | 9.0, nearly all of it in joins; unproved |
| The same with representative sets (a4ef572) | 8 | 2.2; unproved |
| Bounds on crossings straight from the solved cases, with no list of pairs (b24f900) | 11 | **0.6; 0.6** |

The first two also needed an exchange argument to drop crossings, and the last is a plain lower bound. The first row was timed with the star bound
alone, like the second; the last also has the cover bound.

**Finding cuts.** Vertices are ordered by the difference of their distances from two far ones. Sources are added from one end and sinks from the other,
and the flow is only ever augmented, so one pass gives a cut of each size (Hamann and Strasser 2018). Three things were needed.

- A step costs the degrees of its ends. Otherwise an exchange that touches every district makes all of them equally near.
- Sources and sinks can be cut themselves, so a stray one costs one vertex and not the whole try.
- In a ring all cuts have the same size, and only the last, lopsided one was kept. Now one is also kept when the next lies far beyond it.

**How far to cut.** Only the first cut is a guess. A region is cut again when its measured work per case, taken as exponential in its edges, makes the
halves look twice as cheap. Without that margin track2-124 was peeled ten edges at a time. A case's own solver may cut it too, which is how a district
with 21 boundary vertices in a tree of seven is handled.

**When to start.** Each case pays for a root of its own. Started before the cut LP, it made I027 and G301 twice as slow, and `fibre` 11% slower. It now waits until
the roots have failed, or a search looks long.

## What was dropped: small sides

A second use cut a small *side* off the rim of a ball around a terminal, solved its cases until no crossing could have a better forest, and kept only the edges of the forests that were needed.
Three passes, behind four, five and six terminals, deleted 5 to 45% of a side's edges. They took track2-198 from 13,775 edges to under 3,000, and from unproved in 30 s to 11 to 18 s.

Other methods then took over their gains one by one: a stronger cut LP on track2-198, prizes' own reductions on `andorra-exchange`, and [clusters](clusters.md) on the roads around a flat-rate district.
[Without them](presolve-ablation.md) no suite was slower. They also needed the one exception in the scheduler, a reduction that ran beside the race. 1dd7f90 deleted them.

## Does presolve wreck separators?

Deleting and contracting never widen one. Replacing a vertex widens one only if it lies on it, with two neighbours or more on each side. That was not seen to matter, and nothing guards
against it. What did harm was the opposite: a reduction that fires late ends the race, and the regions' tables go with it. That work is counted against the reduction while the regions are the favourite.

## The rule for the checker

An argument lists a tree of cuts, and for each leaf some cases with their lemmas. The checker works out each crossing's bound as in 1 above, joins them, and closes the piece at the least total.
Why: an optimal tree crosses each boundary in one way. For the cycles, let `F` be its forest and `t` any cost. The edges of `F` below `t` join no two boundary vertices that the bottlenecks below
`t` do not, so Kruskal's algorithm drops at least as many edges of cost `t` or more from `F` as from the bottlenecks. What is left is a tree of the case.

[docs/reference/arguments.md](../crates/proof/spec/arguments.md) states it. The rule for sides stays there too, for the certificates of 0.2.

## What is not done

- **A fleet does not share the cases.** One machine's threads do: a case in hand is taken to confirm its best tree, and the next is chosen as if it had. A fleet could do the same with no new trust.
  A solved case is a fact about the part (region, partition, bound, tree), and merges in any order; any peer can rebuild the tables from those, and the cuts would be in the plan. Until then a very long
  case runs on one thread of one peer, and is lost with it.
- **The race can drop the regions too soon.** A search that underestimates its tree is shared, and the tables are lost. That happened to the two sparse districts above on three threads.
- **Boundaries of over eleven vertices** are cut only within cases, or after branching.
- A case's solver starts afresh. It knows neither which bound won the last case, nor the cases that an inner cut has solved before.
