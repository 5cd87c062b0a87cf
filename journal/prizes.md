# Prizes, groups and roots in the solver

**Problem.** Release 0.2 saw a revenue only as a plain graph with tolls and a hub. Of the nine such requests in `cities` that were run, it proved two in 120 s, and some answers built almost
nothing. Traces showed four causes, and none was the tolls themselves. The leaf test ran a search from each site. No move could add or drop a whole branch. In a dual ascent no
site ever ended another's growth. And a plan with no root hung from any of thousands of places, so that every cut was as wide as the map.

Times are single runs, verified. Those in the sections between are from a loaded machine, on one thread, and swing by a half.

## One graph, or a second problem

| | For | Against |
|---|---|---|
| A prize on each vertex of `Graph` | The textbook form, with no large numbers | Every reduction, bound, program and rule of the checker needs a second argument. Not built |
| **One plain graph, made as the file is read** (`format/model.rs`) | Every technique is sound as it stands. A plain file of that shape is solved alike | A toll is about twice the cost of everything, so costs must be smaller by the number of sites |

A group is a terminal whose edges carry a toll, and a prize is its edge to the *hub*. What gains by knowing that asks `hub.rs`, which goes by the shape alone, and which no proof rests on.
So 0.2's imports, `country/optional` and whatever reductions leave all get the same treatment. That matters for `optional`, whose charge of 10,000 is far less than the way round,
so that its towns cannot be shown to be leaves. The checker builds the same graph by its own code, and need trust only that each plan makes a tree of it.

## Trees

`heuristic/branches.rs` joins every site by shortest paths, and drops each branch that costs more than its leaves would lose. A leaf's loss is its next best edge, be that its prize or another drop.

**A wrong start.** At first the grown tree was respanned before it was pruned, as all other trees are. On a grid of equal costs that mixes the branches that pay with those that do not.
handsd04's tree cost 550 against an ascent's bound of 491.5. Pruned as it was grown, along the arcs that the ascent had paid for, it costs 491.8.

## The ascent (`bound/sites/`)

| Step | Why | Seen |
|---|---|---|
| A site *waits* while another raises the cuts that they share | Otherwise each of 6,000 sites rebuilds the same component | |
| Arcs out of sites are left out, and charged at the end | They are most of a vertex's arcs, and are never paid for | |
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

Its discounts and tolerances go by an edge's cost without any toll. A tenth of the hub's toll had swamped everything else. It starts from the ascent's cuts. With a reach of 50 m, on aachen:

| First rows | Entries | Outcome |
|---|---|---|
| None | 0 | It never finds the hub's toll |
| The hub's cut alone | 139 | The LP is solved at about 60 s |
| Every cut of the ascent | 8.5 million | 1% short of the optimum at 55 s |
| **One for each 0.15 new vertices an arc** | 306,000 | At about 35 s |
| One for each 0.4 | 89,000 | At about 48 s |

Without chains that thinning loses the ascent's bound, so there all cuts are kept. Where sites are not leaves, a vertex that serves one nearly alone becomes a source of the separating flows.
With that, and without weighting, which a hub makes slow and futile, optional-moderate went from 55 s of processor time to 13.

## What it comes to

On a quiet machine, all at once, with two threads each:

| Seconds to the proof | `revenue` | `exchange` | `all` | `full` |
|---|---|---|---|---|
| aachen | 7.3 | 4.1 | 23 | 81 |
| andorra | 1.0 | 1.4 | 7.2 | 6.7 |
| lauf | 3.6 | 6.3 | 44 | 29 |

At 10 s every bound is within 0.5%, and every plan within 0.3%, but for aachen-all's, which is 2.8% too dear until 15 s. On one thread, optional-moderate takes 7.4 s and optional-demanding 118.

`prizes` was run beside dapcstp, on one core each of a loaded machine, by processor time. All 44 files that it proves in 100 s are proved, 37 of them in half its time or less.

| | Gridwise | dapcstp |
|---|---|---|
| HAND, 10 files | 0.5 to 1.3 s | 1.5 to 18 s |
| Cologne, 14 | 0.02 to 0.07 s | 0.04 to 0.24 s |
| CRR, 16 | 0.01 to 0.45 s | 0.03 to 5.1 s |
| cc5-3nu, cc6-3nu, cc9-2nu | 0.4, 1.0 and 0.8 s | 0.02, 1.6 and 93 s |
| bip52nu, bipa2nu | 220 to 223, 321 to 326 | 207 to 238, 305 to 338, as published |
| cc10-2nu, cc12-2nu, cc3-11nu | 166 to 168, 558 to 564, 76 to 79 | 162 to 168, 544 to 581, 69 to 82, as published |

The last two rows are bounds after 20 s.

## Still slow

- optional-demanding. The ascent leaves a gap of 1%, which rules out nothing, and the tests by distances search as far as a charge reaches. The LP then has 161,000 edges and 16 million entries.
  No reduction merges sites, or shows that one is served, beyond what the plain tests do. Those of Rehfeldt and Koch are the next thing to try.
- With a reach, the ascent is made twice: once to prune, and once for the LP's rows. Each takes some seconds, and the first good plan waits for the LP.
- On cc5-3nu the longer extensions take nine tenths of the time, before an LP that needs none of them.
