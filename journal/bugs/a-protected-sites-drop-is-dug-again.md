# A protected site's built drop is dug again

Class 1. Fixed.

**Seen.** By the outside test of bids. A ring that was given back as `--existing` cost 1,800, for a new drop on top of the built one. On real roads, exposed sites then still moved to new drops.

**Cause.** A built drop is an ordinary edge, so it counted as a bridge of the map, and the site was kept from using it. Built cable also offers drops that its plan did not have, and one of those may avoid a dead end.

**Fix.** A built drop that leads to no road is no bridge. An exchange's still is. One whose site stands on a road lay on a cycle, as the outside test of the first fix found, so it is parted from that road.
A site that an earlier plan protected keeps its built drop, and is `exposed` if that lies behind a bridge.

**Tests.** `a_protected_sites_built_drop_is_its_own`, `a_protected_site_on_a_side_road_keeps_its_built_drop_to_the_ring`, `a_site_that_was_protected_up_to_a_dead_end_keeps_its_built_drop` and `a_plan_that_is_given_back_costs_nothing_more`, in `maps`.
