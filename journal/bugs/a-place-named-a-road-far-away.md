# A place on a missing road named another, 600 m away

Class 1. Fixed.

**Seen.** `--force` on a street in an avoided area dug the next street, and its words gave the place that was asked for. Found by the outside test of bills, curves and variants.

**Cause.** The nearest route was sought within a kilometre.

**Fix.** Along roads it is sought within 50 m. A place on a road that is banned, forbidden, avoided or an island is refused. The words give the route's own spot.

**Test.** `a_place_on_a_road_that_is_left_out_names_no_other` in `crates/maps/tests/imports/laws/changes.rs`.

**Cost.** A place 50 m to 1 km from any road is now refused.
