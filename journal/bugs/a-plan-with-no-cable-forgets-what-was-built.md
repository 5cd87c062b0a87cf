# A plan with no cable forgets what was built before it

Class 1. Fixed.

**Seen.** With no exchange, all of a plan's sites may be served at one spot of built cable, and it then has no cable. Given alone to the next quarter, that is dug again. With the plans before it, it is not. Found by the outside fuzzer of plans' figures.

**Cause.** A plan has only the built cable that lies on its routes.

**Fix.** Such a plan shows the built cable from that spot to a road, with no premises and a rate of 0 (`plan/spot.rs`).

**Test.** `a_plan_whose_sites_are_all_served_at_one_spot_stands_for_those_before_it` in `crates/maps/tests/imports/laws/quarters.rs`, for a trench and for a rented duct.

**Cost.** Its bill counts those metres. To force that cable costs its rent.
