# With a reach, a wide building's built drop was dug again

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** A whole plan in Andorra was given as `--existing`, and the next quarter cost 1,359.57: a second drop on the line of the first.

**Cause.** The built cable made a scrap of road within the site's reach usable. A site with a road in reach got no drops, not even its built one, whose end at the wall lay 50 m from the middle and so beyond the reach.

**Fix.** Such a site keeps each built drop that ends beyond its reach.

**Test.** `a_built_drop_serves_a_wide_building_that_has_a_road_within_reach` in `crates/maps/tests/imports/progress.rs`.

**Cost.** None.
