# Two forced lines in one trench made a ring

Class 1. Fixed. Found by the outside test of the fixes to plans.

**Seen.** With both roads of one trench forced, one cut darkened a site that was not `exposed`. And to force a road of the optimum's own ring cost 6,303 more.

**Cause.** A forced line never gives way, and nothing noticed when neither could. It was also ranked as free, so a duct beside it gave way.

**Fix.** They [fail together](../trenches.md#lines-that-fail-together). Where they are the only way in, the variant is refused. A forced line is ranked at its own price.

**Test.** `two_forced_lines_in_one_trench_are_one_route_or_are_refused` and `to_force_a_road_of_the_ring_leaves_the_duct_that_ends_beside_it`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** None.
