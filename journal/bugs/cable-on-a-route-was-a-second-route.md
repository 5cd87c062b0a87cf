# Between towns, cable on a route was a second route

Class 1. Fixed. Found by the outside test of bids.

**Seen.** Existing cable with one point more than its route, or 1 m aside, made a ring with that route, at 90 for 200.

**Cause.** Between towns only edges with the same ends and the same points were one trench.

**Fix.** That second rule is gone, and towns take [the same pass](../trenches.md) as roads. Cable that is given only by its towns may follow any route between them, and counts as doing so.

**Test.** `between_towns_cable_that_follows_a_route_is_no_second_route`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** A straight route that passes right through a third town is one trench with the routes to that town.
