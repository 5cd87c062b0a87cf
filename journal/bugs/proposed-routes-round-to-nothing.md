# At a small price, proposed routes cost nothing

Class 1. Fixed.

**Seen.** At 0.001 a kilometre, 1.21 km were "optimal" at 0, where 0.9 km would do.

**Cause.** Costs had three decimals, whatever the price.

**Fix.** They get as many as it takes for a metre to cost something, and the note says how many.

**Test.** `proposed_routes_are_measured_on_the_ellipsoid_and_keep_their_metres_at_any_price` in `crates/maps/tests/imports/towns.rs`.

**Cost.** None.
