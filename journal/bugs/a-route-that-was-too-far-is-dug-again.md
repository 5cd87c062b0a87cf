# With `--too-far serve`, a built plan is dug again

Class 1. Fixed.

**Seen.** The outside test of bids saw it on five cuts of real maps, for up to 12,500. The law of plans that are given back showed it on 3 of 150 random maps.

**Cause.** Built cable offers drops that its plan did not have. They shorten a site's shortest route, and so its allowance, or bring it within the limit.

**Fix.** A site that an earlier plan served as too far may keep that plan's `route_metres`, rounded up, and a metre more.
The first try measured its shortest route without the built cable. That failed, since the new drop ends at a corner which the cable shares with its road.
The second granted that route to every such site, and the outside test kept one of 2,830 m with a new exchange 230 m away. Now the site must still be too far, or its route at most 1.1 times the sum of its shortest and 200 m. A note counts these sites.

**Cost.** Such a route may be over 1.1 times today's shortest. It takes the plan's sites, and not its cables alone.

**Tests.** `a_site_that_was_too_far_keeps_its_built_route` and `a_plan_that_is_given_back_costs_nothing_more`, in `maps`.
