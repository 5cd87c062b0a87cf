# A reach with revenue: rich sites first, and a start at the edge

**Problem.** A region of 111,000 premises with revenue, eight exchanges and a reach of 30 m was 0.19% open after 90 s, where its other requests took 6 to 17. `aachen-all` took 14 s for an LP that is nearly tight.
With a reach of 100 m and no exchange, Aachen and Lauf were both open at 30 s.

All figures are single runs on a busy machine, so trust rounds before seconds. Bounds are in hundredths of a unit of cost. The region's optimum is about 3,300 million.

## One prize a round

The region's LP gained a million in each of twenty rounds, with next to no shortfall. A list of the cuts showed three to five whole towns cut off in every round, each with only two or three new rows.
The first site of the tour got the cut, and hid it from the others. The LP then forwent that site, and the town stayed cut off. So a trunk got its price from one small prize a round.

| Change, in `lp/tour.rs` and `lp/carry.rs` | The bound's distance from its last value in round 12, in millions |
|---|---|
| None. A site got one cut a round, since widening that cut widened its prize too | 37 |
| Nested cuts | 28, and then slower than before: their flow really feeds the town |
| Nested only while the prize lasts | 29 in round 11 |
| **And the richest of each 30 neighbours is visited first,** with feeds at all junctions | 5 |

A nest ends at the hub. A whole tree from there hid the cuts round all of Aachen, and its LP was 2% short ten rounds later.

## Rooting a plan with no exchange

| Change | By itself |
|---|---|
| **The ascent is cut short.** It has 98% of its bound after a seventh of its work, and with a reach it rules out nothing else | Aachen at 100 m is rooted at 2 s, not 6.5. Its tree is worse, so 358 places are kept for 237 |
| **The places that are kept lie in one district at the edge,** and not at the richest sites of the whole map. The LP starts a little of the tree at each, [as at a group's](chosen-root.md) | Twice the places. `aachen-all` 20 to 10 s, `lauf-all` 6.6 to 4.6, Lauf at 100 m from over 27 to 23 |
| `import` tries several starts for the plan that spares it [the insides](reach-and-revenue.md) | Lauf at 100 m: 2.73 million edges to 135,000. Why its first start gained nothing was not traced |

## Flows

| Change | By itself |
|---|---|
| In early rounds the carried unit is made up beside the site. It had been left at the hub, and lost | The second round of `aachen-full`: 2.4 to 0.5 s |
| A relabel counts by its junction's links. Built cable is one junction with 2,000, and was relabelled some hundreds of times in one search | Such visits were over 90% of the flows' work in `aachen-all`'s slow rounds |

## What lost

None of these was committed. Each was a constant or a few lines.

| Tried | What happened |
|---|---|
| The ascent's cuts as the first rows | As good as seven rounds, but 9 s on one thread, and 13 million entries. Thinned and cut short, on two towns of 13,000 premises, the LP took two to four times as long |
| An ascent as a reduction, or probing to the end | 0.03% and 16% of the region's edges, for 9 and 5 s |
| Only rich sites in the early rounds, or any number of new sites along a chain | Cheaper rounds and more of them, or level |
| Larger pledges, no rationing of wide cuts, up to 40 cuts where a town is cut off | The same bound in each round, within the noise |
| Less creep on the hub's edges | No gain that we could tell from the noise |

## What is left

The region is 0.02% open after 90 s on four threads. Its LP is done in 13 rounds, not 30, and the rest is hard places.

Aachen at 100 m with no exchange is still 0.45% open at 45 s. Its 787 places come from a gap of a third, most of which is the first tree's. Once the LP's gap is below one prize,
a single site would do as the root. That needs a rooting whose dual may have feeds, and an LP that stays warm across it.
