# Between towns, lengths were on a sphere

Class 5. Fixed.

**Seen.** A cable of 99,517 m was billed and priced as 100,076 m.

**Cause.** Proposed routes and plans used the quick formula, and `compare` the ellipsoid.

**Fix.** Every length that is priced by the kilometre, or shown, is measured on the ellipsoid. So are the shares of a drawn route that is cut, which were up to 0.3% off.

**Test.** `proposed_routes_are_measured_on_the_ellipsoid_and_keep_their_metres_at_any_price` in `crates/maps/tests/imports/towns.rs`, and `a_line_may_end_on_itself` in `joining.rs`.

**Cost.** Optima of proposed routes move by up to 0.6%: Germany's from 31,011 km to 31,066.
