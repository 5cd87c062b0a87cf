# Areas

**Problem.** At 0.5 a million premises took 12 to 18 GB on one machine, and more machines did not help. [Windows of the dual](dividing-the-lp.md) had lost to the cuts round whole districts.
But a country has an exchange for every few thousand premises, and such cuts end there. [The manual](../docs/internals/areas.md) has the method as it stands.

**Outcome.** It proves the optima of real regions, and the checker adds the areas up. The design on this page, with one area for each exchange, was slower than the whole solve at a million premises.
[Towns as areas](towns-as-areas.md) replaced its first plan and its rounds, and has the present figures. The code of this page is in 0f3d04a4.

## What a sketch had shown

A sketch in Python ran 0.5 as each area's solver, with one exchange for 3,000 premises.

| | Prince Edward Island | Utrecht | Leipzig |
|---|---|---|---|
| Gap with no multipliers | 0.15% | 0.57% | 0.80% |
| Merging alone: the largest area's share of the map | 73% | 96% | 100% |
| Multipliers on single streets | | 15% | 83%, stopped |
| Multipliers on subtours | 15% | 8% | 19% |

It took 2.4 to 4 times the work of the whole solve. With one exchange it lost, since the cuts then follow whole trunks.

## What we changed

- **One kind of multiplier.** The sketch also gave each idle junction across a border a *ghost* with a price. A subtour of one edge does nearly the same, so all outside an area is simply its root, and the checker has one rule.
- **Prices change only near the move that pays,** two steps deep, and further only if that fails. The LPs stay small enough for a dense simplex, and areas price side by side.
- **The watershed follows each move,** as an incremental Voronoi diagram. To draw it afresh would cost a pass over the map for each round.
- **The checker writes each area's file itself,** and takes a receipt only for those bytes. An area's proof is then an ordinary certificate.

## Regions

These are single runs on six crowded cores, with the division forced. The first build (68ba886f) began with a round of whole areas at no prices.

| | Areas | Merges | Subtours | Seconds | Processor seconds |
|---|---|---|---|---|---|
| Prince Edward Island | 19 | not logged | not logged | 3.9 | 11 |
| Utrecht | 47 | 0 | 1,593 | 24 | 99 |
| Leipzig | 26 | 0 | 1,802 | 78 | 246 |
| An invented 100,000 | 46 | 0 | 121 | 74 | 229 |

The sketch's notes give 7, 35 and 61 processor seconds for the first three when solved whole. So the work is 1.5 to 4 times as much, and regions stay whole.
1,510 small random towns, divided by force, gave the optimum of the whole solve.

## The first plan

On a million premises that first round took 978 processor seconds, and waited 101 s for one area. Tiles of the true problem have no such stragglers, but where they meet the plan must be mended.

| Utrecht, whose optimum is 112.37 million | Work | Plan |
|---|---|---|
| Whole areas at no prices | 16 s | 114.26 |
| Tiles of 4,000 junctions, once and twice | 14 and 27 s | 114.40 and 113.07 |
| **Tiles of 12,000, stopped at 0.2%** | 14 s | 113.72 |
| That, and one pass along seams and borders | 22 s | 112.58 |
| The same with an overlap of three streets | 24 s | 112.56 |
| The same, stopped at 2% | 28 s | 112.63 |

We had expected tiles to cost a fraction of a round of areas. They cost as much. Two more passes along the seams gained 0.2% on the million, for 380 processor seconds in its dense grids, and were dropped.

## A million premises

An invented country with 483 exchanges, on 32 idle cores, three runs each, stopped at 125 s.

| | Plan, in millions | Gap | Processor seconds | GB |
|---|---|---|---|---|
| 0.5, whole | 1,850.89, 1,850.86, 1,850.78 | 0.078%, 0.075%, 0.072% | 1,040 to 1,170 | 12 to 18 |
| Areas, as first built | 1,851.58, 1,851.60, 1,851.67 | No bound | 1,740 to 1,960 | 12 to 13 |
| Areas, as they are | 1,850.13, 1,850.14, 1,851.43 | 0.048%, 0.045%, no bound | 2,290 to 2,500 | 11 to 12 |

The whole solve shows 0.35% after 58 to 74 s. The last row ran on another machine of the same kind, and also has [the solver's own gains](large-areas.md). Its four changes were not timed one by one:

- A window had been a whole area's border, and single ones took 20 s. They now have at most 6,000 vertices.
- Areas get threads by the squares of their sizes, up to eight.
- Merges wait for the second round of areas. They had joined the largest areas of the capital before any bound was known. At first a conflict was then found again in every round, and the fuzzer hung on two towns of 500.
- An area's gains are kept though a window has changed it meanwhile.

Where the time goes now: 5 s to read, 19 s for the first plan, about 35 s of rehearsals, and 55 s for one round of areas. That round has 610 s of work, so 19 s would do on 32 cores. It waits for areas of 48,000 to 73,000 sites.

**Our wrong guess** was that areas are about as large as the exchanges' nearest cells, of at most 26,000 premises. A tree of the optimum takes no notice of distance, and one exchange serves most of a city.
