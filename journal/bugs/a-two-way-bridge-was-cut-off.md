# A layer with each street once for each direction lost its bridges

Class 1. Fixed.

**Seen.** OSMnx, and many a routing database, export a two-way street as two lines. On OSMnx's export of Andorra, 80 sites were "optimal" at 142,565, for 100,274.
With `--drops 1` neighbours tapped different twins, and the street was dug twice. `--snap` found no loose end. A second model of `docs/guide/roads.md`, in Python, found it on random maps.

**Cause.** Two levels are left apart where both pass through a position, and that was judged by counting the lines' arms. Two twins that end at the foot of a bridge passed for one bridge that goes on.
Twins also took two of a site's nearest roads.

**Fix.** A line with the course, class, level and price of an earlier one is the same road, and is kept once (`roads/ways.rs`). Arms count only if they lead to different places (`join/meetings.rs`), which covers twins of two classes.

**Test.** `a_street_that_is_drawn_once_for_each_direction_is_one_road`, in `crates/maps/tests/imports/streets.rs`.

**Cost.** A plan shows the attributes of the first twin only, and `what-if --tariff` knows only those.
Two bridges that really fork at a point where two roads meet are still taken to pass over them, with the finding `bridge`. Among 29,000 real roads in such layers, one junction was of that kind.
