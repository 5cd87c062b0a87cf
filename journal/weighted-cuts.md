# Weighted cuts, sharpening and pseudocosts: towns with a longest route

**Problem.** Lauf at 4 km stood 0.044 to 0.064% open after 30 s on 32 cores, where the target is 0.02%. [The first attempt](longest-route.md#what-is-left) had blamed places that should be closed apart.
A census of 17 fresh requests on three towns had ten over 0.02% after 30 s on one thread. On the worst the LP had settled, with no cut left to find, at thirds and halves all along the trunks.

**Decision.** The bound was short first, and then the plan. Route cuts now have weights, which are the duals of a flow. The LP's values are sharpened before they are rounded, and the search learns pseudocosts.

Figures are single runs on one thread of a crowded machine. *Lauf* has the buildings' outlines, the middle one for its exchange, and 4 km. Its optimum is 6,287,778.07. *Lauf 3.5* has points and 3.5 km, and *Andorra* five exchanges and 5 km.

## The bound

A picture of the settled LP showed chains of diamonds: a route has many short cuts to choose from, and needs several. With five of which it needs three, a plain cut says only "one of any three", and a third of each keeps them all.
So for 70 sites of each map we asked HiGHS how much flow the LP's values carry along routes that are in time. On Lauf ten sites got 0.72 to 0.99, and on Lauf 3.5 twenty-four got 0.65 to 0.99. That took five minutes, and should have been the first thing to do.

**A wrong guess** had been that weights gain nothing. The weighted cuts that lost earlier *lengthened* arcs, which prices length linearly, and so cannot count short cuts. The checker's rule for them is gone, and 80ce878d has it.
It now searches for a route that is in time and lighter than the margin, by setting labels. That is shorter than the old rule, and exact.

| Step | How |
|---|---|
| The sites to try | Those that are late in a random forest of the values. Shortest routes above a threshold had missed sites that are late by one route in two: seven of Andorra's 70 broke a *plain* cut, most of them by a half |
| The weights | A small LP on the streets in use, which gains a row for each lightest route. It is tried only where no plain cut is found |
| Whole numbers | The smallest margin up to 12 that keeps four fifths of the violation |
| The streets that are not in use | They are opened one by one, as for a plain cut, each with the least weight that keeps the cut true |
| The steps | The terms of one weight are a piece of a shared row, with one factor. Plain rows pay nothing |

## The plan

With the better LP, Lauf 3.5 still had a plan 0.15% above it, through nine turns of annealing. Its rounded forests were 0.8% dearer than the LP: where two streets are half used, rounding keeps both, and annealing cannot move a street's drops at once.
[Sharpening](districts.md#what-each-change-gained) can. It had lost at a whole root while the LP was weak. It now runs there and at nodes, with new cuts in each of its runs.

## What each change gained

Each row has those above it.

| Change | Before | After |
|---|---|---|
| Weighted cuts and random forests, which were not timed apart | Lauf: 0.104% after 60 s. Andorra: 0.107% after 30 | 0.032% after 16 s, of which the plan gained 0.057 by its better guide. 0.028% |
| Late sites are pinned to routes that the LP uses, before any graft | Lauf's first rounded forests: 1.8 to 2.3% above the optimum. 0.1% after 8 s | 0.4 to 1.1%, and 6 s. Lauf 3.5's last plan hardly gained |
| Sharpening | Lauf 3.5: a plan 0.14% above the LP after 25 s | 0.045% after 8 s |
| A split counts the duals of the long cuts that its link is in | Lauf: 0.034% after 45 s | 0.009%. With the weak LP that had gained nothing |
| The search begins once the root is slow. A node's steps shorten with its rounds, and it ends once it is at rest | | Lauf is proved in 60 s and 97 nodes. These were not timed apart |
| Pseudocosts, which a machine's threads share | Lauf 97 nodes. Andorra and Lauf with ducts open after 70 s, at 351 and 188 | 81, and proved in 177 and 133, in 41 to 47 s |
| A stolen node gets up to six more rounds | Lauf, eight threads on one core: open after 120 s and 232 nodes | Proved in 98 s and 164 |

## On 32 cores, and on 30 peers

These are single runs of f9f6270f on an idle EPYC, with no link-time optimisation. The towns have outlines, and the middle building for their exchange.

| Request | 0.02% at | Proved in | Nodes |
|---|---|---|---|
| Lauf, 3, 3.5, 4.5 and 5 km | 22, 21, 6 and 5 s | 29, 28, 15 and 13 s | 857, 161, 61, 165 |
| Lauf, 4 km, two seeds | 15 and 17 s | 20 and 24 s | 362, 159 |
| Aachen, 3, 4 and 5 km | 4 s | 5, 7 and 15 s | 1, 1, 9 |
| Aachen, 2.5 km, with a reach of 50 m | 0.28% at 25 s | | |
| Lauf, 4 km, on 30 one-thread peers in three shaped sites. One was wiped every 10 s | | 28 and 19 s | 422, 223 |

Each had a plan within 1% of its last after 2 s, and took under 1.2 GB.

| Region, with an exchange for 3,000 premises | A plan within 1% | 0.1% | Before | Memory |
|---|---|---|---|---|
| Prince Edward Island, 20 km | 5 s | 15 s | 21 to 22 | 0.8 GB |
| The same at 15 km, with other exchanges | 5 s | 23 s | | 0.8 GB |
| Leipzig, 10 km | 9 s | **79 s** | 60 to 63 | 1.8 GB |

Leipzig had become slower. Four starts each sharpened a whole LP there, so a region's now share one. That was not timed on 32 cores again. Three threads, which have one start, reach 0.1% in 86 s, so in under 260 of processor, where four had needed 294.

**Twelve fresh requests** had 1 to 17 exchanges, 0.9 to 15 km, revenues, ducts, reaches and both kinds of `--too-far`. After 30 s on one thread five were proved, and four more were within 0.06%.
Two with a reach had 0.11% and 1.3%, and the second had 0.07% after 200 s. The last was **8.3% open after 200 s**, as it had been before these changes: Andorra with its ducts, one exchange, 15 km and `--too-far serve`.

Larger margins changed not one digit there, which gave it away. The values joined at most 34 sites to the exchange, so none seemed late, and no route cut was ever tried. The likely cause is that a cycle in free duct feeds the valley, and moves a few metres on when it is cut.
Giving four stranded sites 2,000 nested directed cuts a round gained nothing. **Trying them for route cuts brought it to 0.14% in 45 s** on two threads, and it was still closing. That change came after the runs on 32 cores.

## What lost

| Idea | Result |
|---|---|
| Four times the work for cuts | The same bound, 5 s later |
| A dive that fixes the latest site's route, and solves again | Lauf 3.5: 0.35 to 0.75% above the LP, where sharpening alone has 0.04 |
| Pushing stuck values the other way, as a feasibility pump does | One run, with no clear gain |
| Sharpening from a fixed round | Prince Edward Island reached 0.1% in 58 s, for 40. A run costs a round there, and annealing does as well. So it waits until the bound is slow |
| Pinning in districts, and random forests there | 300,000 premises, after the first pass: the same gap, and 1% less of it for 9% more time |
| With a reach, flows for a random share of the sites | Rounds a third shorter, and a fifth more of them |
| With a reach, three and nine times the duals' steps, or 20 nested cuts | Within a tenth of the time, either way |

## What is left

- Independent places still multiply. A tree's last five levels are the same few halves of the plain problem, again and again. Cuts on halves, as [rings](zero-half.md) have, would take them out.
- With a reach the LP needs twenty rounds to come to the plain bound, since it starts from nothing.
