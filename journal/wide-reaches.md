# Sites that list all within their reach

**Problem.** Two requests of 6,000 premises stood at a bound of 0 for minutes, and one of them ignored a cancel. They looked unrelated: one had exchanges and a reach of 300 m, and the other
revenues, 50 m and no exchange. Counting each site's edges showed what they share. An import [lists a site's inside](reach-and-revenue.md) wherever a plan might start there, and not only its rim.

| | Edges | Of a site: median, and most |
|---|---|---|
| An invented region's cabinets, at 300 m | 8.4 million | 9 and 7,852 |
| Porto's centre, at 50 m | 2.1 million | 214 and 1,803 |

The solver's guards had been fitted to rims. They counted wide sites, or the share of rim points, and never what a step would cost.

Figures are single runs on one thread of a busy machine, verified.

## What changed

| Change | Gain |
|---|---|
| **Insides are trimmed first,** if that removes a fifth of the edges, and again after rooting. A trim only deletes edges, so probing can follow. It replaces the trim of groups with 1,000 edges, which came after probing (550fb3df) | The cabinets are proved in 14 s, and had no bound after 690. 117,000 edges are left, and the LP takes 1.4 s |
| A trim reads only a vertex's streets. Solver and checker both went through all its sites, up to 450, once for each of them | Not measured by itself |
| **A large map with a reach is rooted first.** Rim points had made that reduction look a hundred times dearer than it is | Porto: a checked bound at 14 s. At 40 s the plan costs 1,244,974 and the bound is 817,780. It had 1,341,719 and 0 |
| An ascent among wide sites ends after 2 billion units of work, and 1,000 more for each edge. Porto's took 17.7 billion | Not measured by itself. It is there for the next shape |

The checker has no new rule. It keeps each vertex's streets for as long as trims with one anchor follow each other, and removes a leaf's edges in the order that it always did.

## The import now lists only the ways in

With an exchange every plan starts outside the site's own edges, so the import does the solver's trim itself (`maps/model/insides.rs`).
It keeps the vertices that have a neighbour which does not serve the site. So it assumes nothing about rims, and the optimum cannot change.

| `cabinets`, seed 11, one thread | Before | After |
|---|---|---|
| The solve | 12.7 s, in 2.4 GB | 2.8 s, in 0.13 GB |
| The import's peak | 587 MB | 114 MB |

[An earlier try](streets.md#insides-beside-an-exchange) failed a test, at 99.06 for 0, and so did this one at first. Where existing cable lies at an exchange's own point, that spot serves a site with nothing drawn.
Given back, such a plan lacks what served the site, and the next quarter digs for it. We took that for one tie, and dodged it by trimming only insides of over 100 vertices (8a2a8031). It was two faults:

- **Free cable** needed the trim. A plan's routes already prefer a spot one step further (`plan/routing.rs`), and the trim had taken that spot away. Now a vertex at an exchange's point does not count as serving, so its neighbours are listed too. The threshold is gone. The table above was not measured again.
- **Rented duct** does not, since that step is not free. [It is open](bugs/a-plan-forgets-duct-tapped-at-an-exchange.md).

That test then passed on seeds 0 to 1,349. On seed 2591 it fails, before this change and after it, at 666.87 for 666.09 where 0.5 is allowed. The cause was not looked for.

## What is left

- Porto is 34% open at 40 s, and 17% at 90. We guessed that rooting would let the trim take most of its edges, and it took none: rooting keeps 13,900 places, and too few edges could go.
  It needs a second rooting, from the LP's dual and its better tree.
- Only the loops of probing were given new polls. The gaps between polls were not sampled again as in [stopping](stopping.md).
