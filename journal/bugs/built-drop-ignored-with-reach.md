# With a reach, a site was not served by the drop that it already had

Class 1. Fixed.

**Seen.** A network that was all built "needed" 3,300 more under `--reach 50`.

**Cause.** A site with a road in reach got only the rim of its circle, and built drops were left out of that. Likewise a site lost its drops if only existing cable was in reach.

**Fix.** Built drops have rims like any cable, and only a road in reach takes a site's drops away. Random maps showed two more leaks, of 0.1 and 0.2: a drop or an end of a few centimetres, which joining had swallowed. Those now serve their sites too.

**Test.** `a_site_with_a_road_in_reach_is_still_served_by_its_built_drop` in `crates/maps/tests/imports/drops.rs`. `a_plan_that_is_built_costs_nothing_more_and_every_site_is_accounted_for` in `crates/maps/tests/imports/properties.rs`.

**Cost.** The end of a built cable serves from up to 0.2 m beyond the reach.
