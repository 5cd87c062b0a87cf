# A plan forgot rented duct that it tapped at an exchange

Class 1. Fixed. Found while [trimming insides](../wide-reaches.md#the-import-now-lists-only-the-ways-in), and there without that.

**Seen.** With a reach, rented duct passes an exchange that is off the roads, and serves a site from that very spot. The plan rents none of it, and has cable elsewhere.
Given back without the duct's own layer, it made the next quarter dig for that site: 182.86 for 0.

**Cause.** Duct that is only tapped was kept, as `unused_duct`, only for a plan that draws no cable at all. A plan that is drawn by districts kept none.

**Fix.** Each spot is asked for itself (`plan/tapped.rs`): a vertex of the plan that is on built cable, where the plan runs neither along that nor along a road. The built edges about it are kept, for at least 2 m.
They go into the head, and into the sites that are served from that spot and no others, so a country's plan does not grow with the square of its exchanges.
The whole way to a road is still kept for a plan with no cable. A district cannot see that far, and its rows must be those of the whole.

To ask only off the roads was not enough: at seed 10633 two buildings overlap on a road, and share a spot only on the trench there.

The first build made a layer of sites pass for one with cables, so it no longer went with its own, and was refused. Kept duct is now set apart before they are paired.

**Test.** `rented_duct_that_is_tapped_at_an_exchange_is_kept` in `maps/tests/imports/laws/quarters.rs`, also with a longest route, and the county with tapped ducts in `pieces.rs`.
The laws' villages had duct only in their roads, so none could show this. A fifth of them now have it in the fields too, which found [the next bug](a-layer-took-a-plans-joints-away.md).

**Cost.** A few passes over the edges of a map that has existing cable.
