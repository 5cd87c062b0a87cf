# A customer at an exchange's own point paid no fee

Class 1. Fixed.

**Seen.** With a `connection` of 400 and two customers, one of them at the exchange's point, the bill had 400 for connections and not 800. Two more of the kind:

- A flat whose revenue was under its fee was served if another at its point was required, or rich enough.
- A later phase charged nothing for any site within 3 m of a served one, or of the exchange.

**Cause.** A place stood for a site. Sites at one place were one vertex, whose edges bore their fees, and no edge has to reach a root.

**Fix.** Each *party* at a point has a vertex (`roads/points.rs`): the sites on the same terms, or all that owe nothing. Beside an exchange it has one edge, to that.
Elsewhere each drop ends at a tip, with an edge to each party. An earlier plan's customers are matched with today's one to one (`roads/connected.rs`). Towns have no fees.

| Not built | Why |
|---|---|
| The fee in the bill alone | The bill would not be the proved cost |
| One vertex between the parties and all their drops | Cable could come in by one drop and leave by another |
| A prize of revenue less fee, and a constant | A file has no constant, and each price of a curve would need another |
| A vertex for each site | 24 like flats are all served or none, and would have 24 times the edges |

**Cost.** An invented grid with 300 houses of 12 flats, each flat with its own revenue, grew from 2,244 edges to 12,939, and its proof from 0.3 s to 1.0 s, in one run each.
Its optimum fell by 2.1%, as 461 more flats are left out. Without fees no point is split.

**Test.** `crates/maps/tests/imports/fees.rs` tries every set of sites, with the cable for each from an import with no fees. It passed on 1,500 seeds for plans,
and 500 each for variants, forced and banned cable, later phases and curves. It keeps the first 100 to 300.

**It also found** two faults that need no fee.

- With a reach, a site whose drop was forced got its free edges back, so the drop was not laid.
- With `--transit`, the part of a site's drop that was laid for a neighbour served the site itself only near an exchange or on a tiny map. One point of a curve was 2,737 for 2,686.

**Wrong guesses.** A lone required site seemed to escape its fee by a tree with no edge. It does not: a group is always served by an edge. The cure took its drop away, and brute force objected.
The test's first reach was 20 m, with sites just 20 m from a road, where rounding decides whether that is within reach. It is 22 m.
