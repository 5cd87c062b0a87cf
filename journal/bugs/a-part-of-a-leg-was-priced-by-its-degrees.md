# A part of a long leg was priced by its share of the degrees

Class 1. Fixed.

**Seen.** In the outside test of proofs, half of a slanting leg of 121 km measured 60,904 m and cost 60,655 at 1 a metre. The bill called that rounding. Half of a route of 1,000,000 cost 500,000 for 502,015.

**Cause.** A cut was placed by its share of the leg's degrees, which are narrower towards the poles. Besides, a leg is straight in degrees but measured along the geodesic, so its halves were 9.5 m longer than it.

**Fix.** A line that has been cut is measured again. A road gets a vertex every 5 km, so that its parts add up. A drop's foot is measured on the ellipsoid wherever its share would be over 2 cm off.

**Not chosen.** Measuring every foot. That takes three geodesics for each, and moves cents in every variant of an older instance.

**Cost.** An instance says how its spots were placed, so that a variant of one from 0.6 keeps its prices. Without that, such a variant showed 0.62 of a difference that was not its change's.

**Test.** `each_part_of_a_long_leg_in_degrees_costs_its_length` in `crates/maps/tests/imports/long_legs.rs`.
