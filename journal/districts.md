# Districts: a country with a longest route

**Problem.** [A longest route](longest-route.md) had been tried only up to a region. An invented country of 100,000 premises at 20 km was **27.5% open after 100 s** on four cores, with its shortest routes for a plan.
The target is ten million premises within 0.3% in 15 minutes on 32 cores, or under 3 ms of processor a premise for everything.

**Decision.** The rule's own LP and its plan are improved *district* by district, as tasks, in passes whose borders shift. The planner keeps only a bound for each small *cell*, and the rows between cells.
The plain solver is not run where the rule surely binds. [The manual](../docs/internals/routes.md) has the method.

Figures are single runs on four cores of a crowded machine, with `--max-route 20000 --too-far serve`, and every bound is checked. The countries are invented, with an exchange for about 2,000 premises.

| | The whole LP at the planner (898ca383) | Cells |
|---|---|---|
| A million premises: the gap, by processor seconds. The two are of different seeds | 1.17% at 280, 0.35% at 470, 0.28% at 600 | 0.95% at 300, 0.38% at 360, 0.27% at 420 |
| Bytes a premise, to a task and back | 160, and 65 or more | 35 and 3 |
| What a successor needs | 65 bytes a premise, which no draft held | 3.5, in each draft |
| [Ten million on 32 cores](runs/ten-million-on-one-machine.md), to 0.29% | 723 s and 39 GB | 378 s and 24 GB |
| Ten million on machines of 8 cores: the first task, and the planner's memory | 146 s, and out of memory at 23 GB | 48 s and 16 GB |

## Why not areas

We had planned to bound each [area](areas.md) at the plain optimum's border prices, with route cuts only where its plain optimum breaks the rule. We gave that up on paper.
Routes are longest at the watershed, so the rule binds just where those prices stand. They make a feed from next door barely unprofitable in the plain problem. Under the rule it is a bargain, and with the shortest way for its length it is never late.
So the prices must be found again, by the rule's LP, across the borders.

The second plan was the plain bound with a mended plan. The rule costs this country of 100,000 under 0.09%, so that would have done there. But it costs Prince Edward Island 3.5%, and nobody knows beforehand which kind of map he has.
What decided it was that [the LP could be made ten times quicker](longest-route.md#a-quicker-root). It then came within 0.1% of the plain optimum in 0.2 ms a premise, which was no slower than the plain solver. Only one method is then needed.

[Windows of the dual](dividing-the-lp.md) had lost on a region with one root, to the cuts round whole districts. With an exchange for every few thousand premises those cuts are short enough.

## Cells

At first the planner held every dual, and each district started warm. So a dead planner's successor began the LP anew, and a pass moved 2 GB. Two measurements of 300,000 premises decided against that.

- **A warm start was worth little.** The second pass took two thirds of the first. Cold, it took about half as long again.
- **Few rows cross a border.** Of 367,000 priced cuts 3,600 joined two trees, and of 1.8 million feeds 2,000. Between cells of 450 premises, 83,000 rows do.

So a task adds up each cell's bound itself, and drops the rows within. Any set of cells can then be solved again alone, so later passes need not take the whole map.

| Option | |
|---|---|
| A draft with the whole LP | 650 MB for ten million, over links of 6 MB/s. Not built |
| To replay every output since the start | The same bytes, and `solve` keeps 31 MiB. Not built |
| Only the rows across the next pass's borders | The next division must be known beforehand, and no part of a pass gives a bound. Not built |
| Each tree as a cell | A city's tree would be solved whole for each of its neighbours. Not built |
| **Small fixed cells** | They follow no plan, so a district's cells and its trees differ at the rim, and its excerpt has both |

Before, each cut had a seal, and the planner's checker priced the whole map at each showing. Now one seal covers a task's cells. Like a receipt it guards against bugs and damage. A certificate has none.

**A wrong guess:** that the notary could pass every cut again. A route cut may hold only by what an earlier, wider excerpt knew of the outside, so the checker now vouches for the rows that it lends.

## Where the gap lies

After the first pass 300,000 premises had a plan 0.60% above the best that we have seen, and a bound 0.41% below. Both lose at the borders, which are those of the shortest routes: the LP is fed from outside for nothing, and the plan may not be.
What is left later lies in cities. Trees of over 256,000 links have a quarter of ten million premises' links, and 36% of their gap after four passes.

## What each change gained

*Three districts* are of a million premises' first pass, and have a gap of 0.9% between them, most of it at their borders.

| Change | Before | After |
|---|---|---|
| The second pass takes only the cells along the first's borders | 300,000: 0.355% after 161 processor seconds | 0.357% after 104 |
| Later passes take the 12% with most of the gap | A million: it ended at 0.33%, after 350 | 0.30% after 380, and 0.22% after 595 |
| The LP ends with 180 steps whose duals hardly move | Three districts | A bound 0.05% higher and a plan 0.04% cheaper, for 5% of the time. Two more rounds gave that bound for 20% |
| Values are sharpened before they are rounded | A million: 0.276% after 450, in four passes | 0.272% after 420, in three. A city's rounded plan is 0.7% cheaper |
| One annealing is shared between threads, by stretches of its focus | A city's district had one thread for it | Its plan is under 0.01% dearer with six copies. Not timed alone on idle cores |
| Whether the rule binds is judged by 300 sites' routes; the checker's plain graph and the solver's model are made only if they are needed; plans are read on all threads | A million: the first pass began after 7.3 s, in 1.9 GB | 3.5 s and 1.5 GB |
| Between passes the plan is shown, the outset packed and the next pass drawn side by side | A million: 0.47 s in turn, of which showing and the survey are 0.13 each | Not timed. It should save about 2 s a pass at ten million |
| Four short runs of annealing with a narrow focus, and grafts along streets | 300,000: 0.3% after 239 processor seconds | 0.24% after 201 |

| What lost | Result |
|---|---|
| A ring of cells round each border's | 300,000: 0.305% after 125, against 0.313% after 115 with hot cells |
| A cheap first pass, and a thorough second | 0.46% after 111 |
| Looser cuts, or fewer steps | The same bound for the time, but one district in three lost 0.7% |
| Wong's ascent on each round's cuts | No gain in a district, or on Andorra |
| Settling and sharpening at a whole root | No gain on Lauf or Leipzig. Where the rule binds hard, it is grafting that spoils a rounded plan |

## What stands in the way

- **A pass ends with its slowest district.** On 144 cores nine in ten of a later pass's districts ended within 10 s, and the pass after 24 to 40. That was before a city's annealing was shared.
  We kept the barrier: a city overlaps itself in every pass, so its chain would remain, and a pass that depends only on its outset is what lets a successor find the outputs.
- **Reading takes 25 to 40 s** for ten million premises, mostly on two threads, and is most of what a death costs.
- **The planner has the whole map,** three times: the file's graph, the network and the checker's.
- **A district's LP is half flows and half steps,** which are bound by memory. On the machine of 32 cores a premise took twice the processor time that it did on four of another.
- **A reach is slow.** Its sites have twenty ways in, and flows take 40% of the time. 100,000 premises were 3.3% open after 86 processor seconds. With revenues and seven exchanges they were 0.73% open. Both were forced into districts.
  [Flows for fewer sites gained little](weighted-cuts.md#what-lost).
