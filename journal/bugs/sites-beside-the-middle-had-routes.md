# Sites within reach of a plan's middle had routes

Class 1. Fixed.

**Seen.** With a reach of 50 m and no exchange, four of a town's 6,000 sites had routes of up to 34 m, and shares for them, though the middle was within their reach. A site in reach with most of the premises gave its name to a cable's end, and to a neighbour's drop. Found by the second outside test of plans' figures.

**Cause.** A site has edges only to the rim of its reach, and the middle could be a site that no cable leads to.

**Fix.** The middle lies on the cable, and serves the sites within reach of it. The instance is unchanged. If that would leave the plan no cable at all, the sites stay at their rims, since the next quarter needs that cable.

**Test.** `a_site_within_reach_of_the_middle_has_no_route` in `crates/maps/tests/imports/laws/routes.rs`.

**Cost.** None.
