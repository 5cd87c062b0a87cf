# Districts: a country with a longest route

**Problem.** [A longest route](longest-route.md) had been tried only up to a region. An invented country of 100,000 premises at 20 km was **27.5% open after 100 s** on four cores, with its shortest routes for a plan.
The target is ten million premises within 0.3% in 15 minutes on 32 cores, or under 3 ms of processor a premise for everything.

**Decision.** The rule's own LP and its plan are improved *district* by district, as tasks, in passes whose borders shift. The plain solver is not run where the rule surely binds. [The manual](../docs/internals/routes.md) has the method.

Figures are single runs on four cores of a crowded machine, with `--max-route 20000 --too-far serve`, and every bound is checked. The countries are invented, with an exchange for about 2,000 premises.

| Premises | Gap | Seconds | Processor, for a premise | Memory |
|---|---|---|---|---|
| 300,000 | 0.24% | 58 | 0.67 ms | 1.8 GB |
| A million | 1.17%, 0.35%, 0.28% | 79, 129, 162 | 0.28, 0.47, 0.60 ms | 4.3 GB |
| 300,000, on four peers of one thread in two shaped sites | 0.28% | 73 | | 1.4 GB at the planner, under 0.4 at the others |
| Ten million, on 32 slower cores (8c377481) | 1.42% after the first pass. **It was stopped in the second** | 330 | 0.46 ms in districts | 38 GB |

`--too-far leave` differs by two sites in a million. Prince Edward Island has 2,044 such sites, and with that and districts of 9,000 premises it reached 0.085% in nine passes and 43 s on one thread.

## Why not areas

We had planned to bound each [area](areas.md) at the plain optimum's border prices, with route cuts only where its plain optimum breaks the rule. We gave that up on paper.
Routes are longest at the watershed, so the rule binds just where those prices stand. They make a feed from next door barely unprofitable in the plain problem. Under the rule it is a bargain, and with the shortest way for its length it is never late.
So the prices must be found again, by the rule's LP, across the borders.

The second plan was the plain bound with a mended plan. The rule costs this country of 100,000 under 0.09%, so that would have done there. But it costs Prince Edward Island 3.5%, and nobody knows beforehand which kind of map he has.
What decided it was that [the LP could be made ten times quicker](longest-route.md#a-quicker-root). It then came within 0.1% of the plain optimum in 0.2 ms a premise, which was no slower than the plain solver. Only one method is then needed.

[Windows of the dual](dividing-the-lp.md) had lost on a region with one root, to the cuts round whole districts. With an exchange for every few thousand premises those cuts are short enough.

## The checker

The bound is the one that a whole map has: prices on the file's own arcs, and each vertex's cheapest choice. What is dear is to check each cut, by a search for shortest paths. That must happen in the task, which has no file.

| Option | |
|---|---|
| A receipt for each district, at costs that the checker derives | It needs directed costs, prizes on junctions, and a rule to add them up. The cuts across the next borders must still be checked by the planner. Not built |
| The planner checks every cut | It is serial on a fleet. Not built |
| **An excerpt, and a seal for each cut** | 170 lines. A cut is checked once, wherever it goes, and the bound's rule is unchanged. It is under 2% of the work |

A seal guards against bugs and damage, as a receipt does. A certificate has none: `gridwise check` searches each cut itself.

## Where the gap lies

300,000 premises, against the best plan and bound that we have seen (573.00 and 572.18 million).

| After pass | Processor seconds | The plan is above that by | The bound is below that by | Gap |
|---|---|---|---|---|
| 1 | 97 | 0.60% | 0.41% | 1.15% |
| 2 | 160 | 0.13% | 0.07% | 0.34% |
| 3, in the first build | 260 | 0.03% | 0.01% | 0.18% |

The first pass loses on both sides at its borders, which are those of the shortest routes: the LP is fed from outside for nothing, and the plan may not be. Within a district the LP's own gap is then under 0.1%.
The second pass costs two thirds of the first, although it starts warm. After the third, what is left is in the districts of cities, which have two or three trees each and so few ways to shift.

Of a million premises' processor time, annealing takes 30%, the LP's steps 25% and its flows 15%. Route cuts take 3%.

## What each change gained

| Change | Before | After |
|---|---|---|
| The thread that mends the plain solver's trees outlasts its slices | No mended plan was ever shown at 100,000 premises | Not needed there any more. It serves maps where the rule hardly binds |
| Four short runs of annealing with a narrow focus, and grafts along streets | 300,000: 0.3% after 239 processor seconds | 0.24% after 201 |
| A city's district goes first, and asks for threads by its share of the work | One district of 21 s ended a pass of 24 | Not timed alone |

## What stands in the way

- **The planner is serial where it walks the map.** At ten million premises the first district began after 130 s: 62 to read and build the network, and the rest for the first plan, the checker's reading and the division. The first pass then kept 23 of 32 cores busy.
  The checker now reads beside the network, which is built on all threads. At a million on four cores the first district ends after 12.6 s, and not 17. Each showing takes about 1.5 s for a million, and one lies between any two passes. A fleet cannot shorten these.
- **The planner has the whole map and LP:** ten million premises need a machine of 40 GB.
- **An excerpt travels in each pass,** since no task has the file. A peer that had its piece of the map could build it there.
- **A successor begins the LP anew.** It keeps the plan and the bound, and needs two passes to be where the planner was. Killed early in the second pass of 300,000, on two peers that shared their cores with a compiler, the plan went on falling but the bound had not risen 190 s later.
- **A step of the LP is bound by memory:** 100 ns a premise, for some 650 bytes. A district is 25 MB, so it stays in no cache.
- **A reach is slow.** Its sites have twenty ways in, and a round's flows then take ten times as long. 100,000 premises were 2.5% open after 114 processor seconds. With revenues and seven exchanges they were 1.1% open. Both were forced into districts of 150,000 links.
