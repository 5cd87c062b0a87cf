# Exchanges with a capacity

## The problem

An exchange has so many ports. In the plain optimum of Leipzig, with 26 exchanges, 22,000 of 77,000 premises are over a capacity that leaves a fifth to spare.
With capacities a set of vertices no longer determines a plan, no reduction is sound, and even to find a plan is NP-hard, since two trees share no vertex.

## The design

`crates/exchanges` has no LP of its own. Every bound is the plain solver's, on an ordinary file that the checker writes (`proof/src/exchanges.rs`). So it has all the reductions, and a certificate is made of ordinary ones.

| Part | What it does |
|---|---|
| Covers | The candidates that open, and the optional sites that are left out, must make room for the rest. That row is priced into the openings and the prizes, and its price is found by cutting planes |
| Surcharges | They keep cable off [a closed candidate's plot](opening-costs.md) |
| Skeleton | Each site keeps its drop, and the roads become a distance network of the tree's forks and feet. Any spanning forest of that is a plan. Dead ends and cheap links are contracted, to a few thousand clusters |
| Annealing | A move lays one link and gives up another, and so moves a whole branch. Overload has a price for each exchange |
| Polish | The plain solver lays each changed tree afresh within its own territory, which frees the drops again |
| Crossover | Most runs take a few neighbouring exchanges. Sets of trees that share no vertex with the other plan's are swapped freely |
| Search | It branches on candidates, and then on "this exchange serves this vertex". An exchange that a code names gets its own copy of the graph. That is complete, but proves only hamlets. A map of over 1,000 sites whose capacity binds stays with the heuristics |

## What it reaches

These are single runs of `solve` on three cores that a build shared, with the profile `quick`. Exchanges were placed by k-means, and have equal capacities. The target is 0.2% in 120 s on 32 cores, where nothing has been timed.

| Map | Gap |
|---|---|
| Prince Edward Island, 19 exchanges, a fifth to spare. The placing that was tuned on, with the first build | 0.18% at 12 s, and 0.17% at 45 |
| The same, placed afresh | **0.27% at 9 s, and 0.24% from 43 s on** |
| Four more placings, for 55 to 60 s on two or three shared cores | **0.21, 0.22, 0.29 and 1.11%** |
| Leipzig, 26, placed afresh | A plan at 3 s, 0.27% at 34 s, and 0.18% at 69 s, in 1.1 GB |
| Lauf, 12 candidates at 100,000 for 2,500 premises each. Three open | 0.10% at 12 s |
| Lauf, 4 exchanges with none to spare | 0.39% at 20 s |
| Lauf with revenues, and room for three quarters | 0.32% at 20 s |

Three runs on the third of those ended at 0.286, 0.289 and 0.307%, and the second stood still from 20 s on. So most of the gap is likely the bound's, which is the plain optimum.
The target then rests on the placing, and more cores will not meet it. That is not proved, since no better bound exists to show it.

A fleet of three took Lauf, with four exchanges and a fifteenth to spare, through six kills in 70 s. No promise was broken in 770 reads.

## What was tried

These are six runs of the annealing alone, from the plain optimum, with a fifth to spare. They are in per cent above that optimum.

| Change | Leipzig | Prince Edward Island |
|---|---|---|
| The first build: a price rises by 25% in a stage with overload, and falls by 10% in one without | No run found a plan, nor did a minute of them | None of six. About one in thirty did |
| Prices never fall | 0.17 to 0.22 | 0.23 to 0.27 |
| They rise by 10%, and not 25% | 0.17 to 0.18, and two had no plan | 0.18 to 0.26 |
| They fall by 1% | 0.18 to 0.24, and one had no plan | 0.20 to 0.34 |
| Seven times the moves | 0.16 to 0.23 | 0.19 to 0.25 |
| Three times the clusters | 0.15 to 0.25, and one had no plan | |
| A rent on every premise, as in an augmented Lagrangian, at four settings. Prices still fell | No plan | |
| Polish and crossover, on prices that never fall | 0.133 after one turn | 0.179 after one, and 0.170 after seven |

**The wrong guess** was that prices must fall again, as in any penalty method. A branch of 5,000 premises then goes to whichever neighbour is cheapest at the moment. Nobody holds it for long, so no price ever gets high enough to pay for splitting it.

These were reasoned through, and not built.

- **Loads in the annealing of `rules`.** It moves single drops and keeps every route's length, so a move across a border relabels thousands of vertices. Here few clusters matter, and their trees are shallow. Only its threads are shared.
- **Capacity cuts in an LP.** "A set with too many premises is entered once more" is met by one cheap drop across its border.
- **A price for each exchange's load.** It needs a copy of the graph for each, and the bound is that of a mixture of plans that overload in turn.

## How it was tested

1,500 random files of 14 vertices agreed with brute force, with prizes, groups, gates and yards, and each certificate was checked. As many had random prices and codes, and no bound passed the optimum.
The solver takes its relaxations from the checker, so only such an oracle can find a mistake in them. Nobody but their author has tried to forge these rules.

## What it does not do

- The bound knows how many exchanges must open, but not where their borders lie. With free exchanges it is the plain optimum.
- It does not go with a longest route. The bound would be easy, as a relaxation may carry lengths. The plans are not: clusters have no routes, and a territory that fits its exchange may hold a site that is too far within it. Loads would have to enter the annealing of `rules`, and its crossover and its rounding too.
- Nor does it go with `protect`. A file with capacities is never in pieces, and all of presolve is on one machine.
- If no plan is found, the job fails with the least overload that was seen. That is a proof only on a map that was small enough to search.
