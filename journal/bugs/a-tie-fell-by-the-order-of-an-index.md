# A cable far away could change where a town met a route that doubles back

Class 1. Fixed.

**Seen.** The random test `existing_cable_never_makes_a_way_dearer` failed about once in 100,000 cases, and so in one run of some hundreds. A free cable raised a way from 5.1 to 6.2.

**Cause.** The town lay on both passes of one route, and is joined to one. The tie fell by the order of the spatial index, which any other line may change.

**Fix.** The segments are sorted first, so the earlier pass is taken (`join/meetings.rs`).

**Test.** `a_town_on_a_route_that_doubles_back_meets_the_same_pass_whatever_is_built`, in `crates/maps/tests/imports/joining.rs`. The random test has since passed 1.2 million cases.

**Cost.** None.
