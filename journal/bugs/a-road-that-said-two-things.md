# A road with a list of classes, or with both `class` and `highway`, got the price of any road

Class 1. Fixed.

**Seen.** `highway` was `residential;motorway`, or OSMnx's `['residential', 'motorway']`. The row that forbids motorways did not fit, and the plan dug there at the price of `*`. So it did where a road had
a `class` of its owner's beside `highway=motorway`. And `highway=proposed` was skipped in an `.osm.pbf`, but used in a layer made from it.

**Cause.** A value was compared whole. The class was the first of several attributes that was filled in. The test for roads that are not built asked for the format.

**Fix.** A line is priced as each item of its lists, in any column, and the dearest holds (`tariffs/readings.rs`). A row for the whole list still holds. If no row is for a road's `class`, its `highway` or `fclass` counts,
and in an `.osm.pbf` the class is `highway`. A `highway` that is not built is skipped in every format. A planner's own `class` of `planned` is still a road.

**Test.** `a_road_that_lists_several_values_costs_what_the_dearest_does` and the two after it in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** Nothing says how much of a merged way is of which class, so all of it pays the dearest. Only the first 256 combinations of one road's lists are priced.

**Tried.** Nothing else. To refuse lists would refuse most of what OSMnx writes.
