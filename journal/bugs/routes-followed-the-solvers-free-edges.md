# Routes and shares followed the solver's choice of free edges

Class 1. Fixed.

**Seen.** With a reach, a house that the cable passes after 62 m had a route of 380 m, and half of a farm's costs. Found by the outside test of bills, curves and variants.

**Cause.** Every edge to a site's rim is free, as is most built cable, and the plan was measured along whichever the answer had.

**Fix.** Along roads a plan keeps the answer's paid cable and sites, and takes the shortest routes over all free edges ([why](../laws-of-figures.md)).

**Test.** `every_best_tree_over_the_same_paid_cable_is_the_same_plan` and `a_site_is_served_where_the_cable_first_comes_within_reach` in `crates/maps/tests/imports/laws/routes.rs`.

**Cost.** One search for shortest paths for each plan that has a choice, and a few with no exchange.
