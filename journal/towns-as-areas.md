# Towns as areas

Its rounds were superseded by [areas without rounds](areas-without-rounds.md).

**Problem.** [The first design of areas](areas.md) took 2,400 processor seconds to bring a million premises within 0.05%, which was twice the whole solve's work. On 900 cores it left [91% of the threads idle](where-the-time-goes.md).
We had meant to split the large areas, since a round waited for them.

**Decision.** The opposite. Exchanges with a dense border share an area, the first round of areas comes almost at once, and its plans are taken whole.

Figures are single runs on eight cores of a busy machine, unless they say otherwise. The million is an invented country with 462 exchanges. Its optimum is about 1,778.6 million.

## What the log showed

On 24 cores, tiles took 480 processor seconds and left a plan of 1,804 million. Then came 26 rounds of windows, with 1,550 processor seconds, which crept to 1,782.3. We had read those as the price of the borders.
But **the whole country has only about 3,500 edges across a border.** Every real move stirred its neighbours, so the windows crawled inward, and improved the towns' plans 6,000 vertices at a time.
One round of whole areas, from a plan that was 10% dear, gave 1,779.1 for 750 processor seconds. Windows lose to the solver of a whole town since they freeze its trunks.

## What each change gained

| Change | On the million |
|---|---|
| No tiles, real moves stir only borders, and dense borders go (25 of them) | 0.24% at 105 s, and 0.05% at 140. Before, there was no bound after 165 s on 24 cores. These were not timed apart |
| No windows beside a round. Its plans are taken at once, and mended by shortest paths | The plan after the first round: 1,782.7 to 1,779.9 million. Taken move by move, one false entry had spoiled the whole move that it was part of |
| The first plan is sketched by the solver's heuristics | 11.6% dear to 2.3%. See below |
| [The solver's own gains on streets](streets.md) | The first round: 455 s of tasks to 165 |
| A border that has moves after four rounds of windows goes | The second rehearsal: 33 s to 3, and 2,412 prices to 516. The first round's loss: 0.059% to 0.036% |

**The sketch.** A spanning forest of the cheapest drops is 11% dear, as it lays a street for every house. With revenues that error made nearly no town pay, so the borders ran through idle towns, and one area had half of the map. With ducts it was 41% dear.
The solver's first tree is within 1 to 5%, but takes 4 s a million on one thread. So the crude forest now only parts the map, and the solver's heuristics take each part.
On `scorched` that made the first bound no better (a loss of 0.18% for 0.11% on 300,000 premises, with one round of windows fewer). On `footprint` it made the difference between no bound in 60 s and 0.4% in 43.

**Merging slow borders snowballs.** With only the general limit on an area's size, the capital swallowed its neighbours until it had 230,000 sites, and the first round took 41 s for 27. An area may now grow by a quarter in one rehearsal, or to 20,000 sites.
With a reach, where wide meshes of idle streets take hundreds of rounds to price, that turned 0.4% after 60 s into a proof after 42 (300,000 premises).

**No size is right for a city.** On 32 cores an area of 186,000 sites took 47 s on 17 threads, while areas of 25,000 came four times as near their optima in 15 s on two. Threads gain the solver about a factor of two or three.
So we limited areas to 60,000 sites there. But a border through a city's core then had the same moves after 40 rounds of windows as after 10, and held the next round up for over 37 s.
Now a border that still has moves after eight rounds goes, even if the area gets four times too large. That rehearsal takes 7 s. The first round keeps its small areas, at a loss of 0.11% for 0.04%.

**When to stop rehearsing.** What a round's moves would gain at the present prices is a third to a half of what the bound then loses. It falls for about seven rounds on a sketch, and then rises again, as districts begin to change sides.
So rehearsals end when that gain is small beside the areas' own gaps, and before the first round, at 0.02% of the cost.

**When to change prices.** New prices make an area start from nothing. The areas' best plans tell how much of the gap is their own, and the prices stay while that is over three quarters.
A second try that was shorter than the first gained nothing on `ducts`, since the solver had not saved its state in between. So no round is planned to be shorter than the last.

## The start, for ten million

A profile by the second showed one thread at work for 114 s before the first task, of which the planner's were 78.

| | Before | After | How |
|---|---|---|---|
| Distances to the nearest tap | 33 s | 2 | One heap of 20 million entries missed the cache at every step. Each 16,000 vertices now have their own, and all advance in step (`voronoi.rs`) |
| The spanning forest, its direction and its pruning | 14 | 4 | Only the links between parts are sorted, and each exchange's tree is walked by one thread |
| Two watersheds | 21 | 2 | The same search |
| The sketch | 7 | 6 | |

## On 32 cores

An idle machine ran 0.5 and 7baeb932 in turn, on a million premises from a fresh seed, with `--time-limit 100`. Times are from the command's start.

| | A gap of 0.3% | Of 0.1% | At 95 s | Processor seconds | GB |
|---|---|---|---|---|---|
| 0.5, whole | By 59, 59 and 58 s | Never | 0.120, 0.121 and 0.104% | 784, 831, 894 | 11.7, 12.0, 12.5 |
| By areas | 20, 20 and 18 s | 51, 47 and 47 s | 0.008, 0.008 and 0.012% | 1,399, 1,407, 1,320 | 14.5, 15.3, 13.6 |

The aims were 0.1% in 40 s, 0.01% in 100, and 8 GB. The second is met in two runs of three. No run was taken to a proof.

| Ten million, one run | Ends at, s | Gap |
|---|---|---|
| Reading | 7 | |
| The first plan, and its rehearsal | 32 | |
| The first round of areas | 141 | 0.28%, of which 0.04 are the areas' own |
| The second rehearsal | 208 | 0.17% |
| The second round | Not by 274 | |

That took 6,088 processor seconds, so 22 cores were busy, and 43 GB.

**What stands in the way.** The first round loses 0.2% at the borders, where its areas leave 0.04% themselves. So 0.1% waits for a second round, which begins every changed area from nothing.
A round then waits for its largest area, whose solver gains only two or three times from any number of threads: of the million, 15 of the 32 cores were busy on average.
Next we would let a bound outlive a change of prices, show it as each area ends, and find a way to price a border through a city.

## Where it does not pay

Real regions are easier than the invented cities, and the whole solve is quick on them. On eight threads, before the solver's gains, Utrecht's province (354,000 premises) was proved in 20 s whole and 43 divided, and its city (142,000) in 6 and 27.
So a map is divided from 500,000 sites. No real map of that size was at hand.

## What lost, or was not built

| | |
|---|---|
| Windows with no barrier between their rounds | Not built. Short time limits for windows, and merging the slow borders, took away most of the wait |
| Provinces with planners of their own | Not built. Once the windows stopped crawling, the planner's own share of a round was 0.06 s a million |
| Prices from distances, with no windows | On paper, they need a cost for each direction of an edge, which no file can state |
| Giving large areas a gap of 0.15% in the first round, so that they stop at once | Dense ones stopped no sooner. Easy ones stopped short of a proof that was a second away |
| A first round of only the small areas, so that cities start at good prices | Not tried. It would add a quarter to the time of the first bound |
