# Straight routes between towns were judged wrongly for shared trenches

Class 1. Fixed. Found by the outside test of the fixes to plans.

**Seen.** A route that was given by its towns was cut where its imagined line crossed a cable at 10 degrees: 1,100 for 300. Drawn routes that were cut into straight segments shared no trench: 18 for 114. And all pairs of 200 towns took 11 s to import, for 0.07.

**Cause.** The first version of [the pass](../trenches.md) took any line of two points for a sketch, discounted its overlaps only with another sketch, and held each against all that it crossed.

**Fix.** The legend marks a straight part of a drawn course. A sketch shares a trench only for half of either line or for a kilometre, and sketches are found by their ends. The next outside test showed that two sketches lacked the kilometre, so that 3 km of 10 made a ring. One function now judges both cases.

**Test.** `two_straight_routes_that_share_three_kilometres_of_ten_make_no_ring`, `a_route_that_is_not_drawn_shares_no_trench_with_what_crosses_it`, `routes_share_a_trench_however_they_are_cut_into_lines` and `a_straight_route_through_a_third_town_is_no_second_route`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** A line of the legend for each straight, drawn route that ends at a junction.
