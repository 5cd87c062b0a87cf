# Prizes, groups and roots in the solver

**Problem.** Release 0.2 saw a revenue only as a plain graph with tolls and a hub. Of the nine such requests in `cities` that were run, it proved two in 120 s, and some answers built almost
nothing. Traces showed four causes, and none was the tolls themselves. The leaf test ran a search from each site. No move could add or drop a whole branch. In a dual ascent no
site ever ended another's growth. And a plan with no root hung from any of thousands of places, so that every cut was as wide as the map.

Times are single runs, verified. Those in the sections between are from a loaded machine, on one thread, and swing by a half.

## What the solver knows of a site

| | For | Against |
|---|---|---|
| A prize on each vertex, and no hub | The textbook form, with no large numbers | Every reduction, bound, program and rule of the checker needs a second argument. Not built |
| One plain graph, whose sites each method finds by their shape (cc5add4) | Nothing to carry | The same search ran before each dominance test, rooting and LP, and again in the checker. It lost leaves once pruning had cut their ways round |
| **One graph with tolls, whose vertices have roles** (`graph.rs`) | A method that ignores roles is sound as it stands. One that reads them needs no search | Networks, plans and the checker must keep them. A toll is about twice the cost of everything, so costs must be smaller by the number of sites |

A group is a terminal whose edges carry a toll, and a prize is its edge to the *hub*. A file that states them gives the roles at once, and the checker marks the same leaves from its own reading.
A plain file is searched once, as it is read (`format/disguise.rs`). So is a region that a method hands to a solver of its own, since the checker starts afresh there.

The hard part was the checker, which had thrown its leaves away at every step. They can last, because no step but an added edge makes a new optimum. That holds only below a piece's cap,
so a piece is named by its leaves as well as its edges, and its receipt cannot stand for the plain graph's. A plan carries its roles after the bytes that 0.2 reads.
With leaves that last, the ascent simply closes the arcs out of them. It used to guess which were hopeless.

`country/optional` charges 10,000 for a town, which is far less than the way round, so a tree may pass through one. Those sites are *relays*: they have a prize, and are no leaves.

**Two mistakes.** Searching from every terminal of a plain file made `fibre` 60% slower, since one dear edge makes a long search. Only terminals with a toll are tried now.
And the LP's exact dual took its scale from the cutoff with all 6,000 tolls in it. That left 11 bits, so rounding held aachen-full a unit or two short of a solved LP, for minutes or by luck not at all.

## Sites that surely pay (`reduce/serving.rs`)

The tests by distances need terminals, and a map of prizes has one. Rehfeldt and Koch merge two sites that can each pay for the edge between them, but towns are ten edges apart.
So the rule merges nothing. It builds *clusters* that a tree has whole or not at all, and each keeps what its prizes have left. A cluster that meets a terminal is served.

| optional-demanding, of which a good plan serves about 3,240 | Sites made terminals |
|---|---|
| Each site looks at its 12 nearest | 17 |
| **Each cluster looks as far as its surplus reaches** | 2,012 |
| Also walks that earn the surplus of the clusters that they pass. In a throwaway program only | 2,178 |

The third is their prize-constrained distance from the root, and did not seem worth a second rule. The tests that delete edges had that distance already: a site's prize is the
[implied profit](extended-reductions.md) of its place. The rule took optional-moderate from 11.4 s of processor time to 5.7, and a fresh seed of it from 27 to 8.2, on a loaded machine. It does little where a site has several drops, since losing
one place then loses only the difference.

**It does not bring the [listing of full components](full-components.md).** With those 2,012 terminals, virtual edges and no limits, the labels still doubled with each size: 0.19, 0.34, 0.68, 1.4, 2.9, 6.3 and 13 million.
We think that a subtree can leave out any of the small sites along it and still pass. The prices were also 1% too high, since the sample lacks the long ways to sites that pay only together.

## Trees

`heuristic/branches.rs` joins every site by shortest paths, and drops each branch that costs more than its leaves would lose. A leaf's loss is its next best edge, be that its prize or another drop.

**A wrong start.** At first the grown tree was respanned before it was pruned, as all other trees are. On a grid of equal costs that mixes the branches that pay with those that do not.
handsd04's tree cost 550 against an ascent's bound of 491.5. Pruned as it was grown, along the arcs that the ascent had paid for, it costs 491.8.

**Windows lost** (d8013be1). Solving one window at a time exactly, with the rest of the tree fixed, goes over a city in a second. But aachen-all was still 0.8% too dear after 7.6 s, and lauf-reach200 12% after 3.3 s.
The streets outside a window decide which inside are needed. The LP's dive moves all at once.

## The ascent (`bound/sites/`)

| Step | Why | Seen |
|---|---|---|
| A site *waits* while another raises the cuts that they share | Otherwise each of 6,000 sites rebuilds the same component | |
| Arcs out of leaves are left out | They are most of a vertex's arcs, and no optimum has one | |
| A group's cut takes in all that its rim encloses | A cut round the rim alone also uses up the arcs from the inside out | lauf-full: 1.78 million, then 2.62, of 2.70 |
| A hanging hub's cut is raised first, and lowered by steps | Raised first and left there, it makes each place a root | handsi10: a gap of 12.5, then 1.0 |

The third was found by luck. The same city gave a far better bound from a file that happened to list each circle's inside, and the difference was long taken for a lost toll.

## No root (`reduce/rooting.rs`)

The hub may hang from any place of the plan, so let it hang from the first in some order. One dual, grown towards one site, then bounds the plans that start at each place. Such a plan
has none of the earlier places, and loses what the dual has left of their sites' prizes. That soon exceeds any gap. It keeps 1 of 4,363 places on handsd04, and 35 of 34,100 on aachen-all.

Three other ways were thought through, and not built:
- One rooted solve for each candidate. The first few cases differ by one prize, so each costs a whole solve.
- Showing by distances that a plan near one site serves it, and so on outwards. A building's revenue is about the cost of its own drop, so that stops at once.
- The order as a chain in the graph, which needs no new rule. But no rule could then take the anchor's edges away.

The LP is as strong with a few places as with one, so nothing more is done about those that stay.

## The LP

Its discounts and tolerances go by an edge's cost without any toll. A tenth of the hub's toll had swamped everything else. It starts from the ascent's cuts, though [no longer with a reach](district-cuts.md). With a reach of 50 m, on aachen:

| First rows | Entries | Outcome |
|---|---|---|
| None | 0 | It never finds the hub's toll |
| The hub's cut alone | 139 | The LP is solved at about 60 s |
| Every cut of the ascent | 8.5 million | 1% short of the optimum at 55 s |
| **One for each 0.15 new vertices an arc** | 306,000 | At about 35 s |
| One for each 0.4 | 89,000 | At about 48 s |

Without chains that thinning loses the ascent's bound, so there all cuts are kept. Where sites are not leaves, a vertex that serves one nearly alone becomes a source of the separating flows.
With that, and without weighting, which a hub makes slow and futile, optional-moderate went from 55 s of processor time to 13.

With no root, the row that pays the hub's toll must follow hundreds of wide cuts, and it moved no faster than one of them. Its arcs added up to 0.46 and then 0.84, so every site was short, and finding the cuts
took several times as long. Its weight now grows with the square root of the number of sites. They add up to 1.00, and andorra-all takes 4.4 billion units of work where it took 6.4.
Scaling the values up after each round did not help.

## What it comes to

At cc5add4, before roles and the changes that followed them, on a quiet machine with two threads each:

| Seconds to the proof | `revenue` | `exchange` | `all` | `full` |
|---|---|---|---|---|
| aachen | 7.3 | 4.1 | 23 | 81 |
| andorra | 1.0 | 1.4 | 7.2 | 6.7 |
| lauf | 3.6 | 6.3 | 44 | 29 |

At 10 s every bound is within 0.5%, and every plan within 0.3%, but for aachen-all's, which is 2.8% too dear until 15 s. On one thread, optional-moderate took 7.4 s and optional-demanding 118.
[The benchmarks](../docs/reference/benchmarks.md) have later figures.

At 75bfd117 `prizes` was run beside dapcstp, on one core each of a loaded machine, by processor time. All 44 files that it proves in 100 s are proved, 33 of them in half its time or less. An earlier run had 37.
Eight of the other eleven take both programs under 0.04 s.

| | Gridwise | dapcstp |
|---|---|---|
| HAND, 10 files | 0.2 to 1.4 s | 0.7 to 22 s |
| Cologne, 14 | 0.02 to 0.07 s | 0.02 to 0.20 s |
| CRR, 16 | 0.01 to 0.36 s | 0.02 to 2.7 s |
| cc5-3nu, cc6-3nu, cc9-2nu | 0.3, 0.5 and 0.6 s | 0.02, 1.4 and, in the earlier run, 93 s |
| bip52nu, bipa2nu | 220 to 223, 321 to 326 | 207 to 238, 305 to 338, as published |
| cc10-2nu, cc12-2nu, cc3-11nu | 167 in 6 s, 559 to 563, 76 to 85 | 162 to 168, 544 to 581, 69 to 82, as published |

The last two rows are bounds after 20 s. On cc3-11nu two seeds in three reach 79 in 26 s, as they did at cc5add4.

## Still slow

- optional-demanding. The ascent leaves a gap of 1%, which rules out nothing. The sites that surely pay leave the LP 141,000 edges and 12 million entries, where it had 161,000 and 16.
  A listing that made a subtree take each site on its way might end, and is the next thing to try.
- The LP's guesses are floats that hold all the tolls. Beyond 2^53 in all they lose whole units, which can cost time and never an answer.
- With a reach, the ascent is made twice: once to prune, and once for the LP's rows. Each takes some seconds, and the first good plan waits for the LP.
- On cc5-3nu the longer extensions take nine tenths of the time, before an LP that needs none of them.
