# A plan with no cable forgets the rented duct that serves it

Class 1. Open.

**Seen.** With no exchange, all of a plan's sites may be served at one spot of built cable, and it then has no cable. Given alone to the next quarter, that is dug again. With the files before it, it is not. Found by the outside fuzzer of plans' figures.

**Cause.** A plan has only the built cable that lies on its routes.

**What is mended.** Such a plan shows the free cable from that spot to a road, with no premises (`plan/spot.rs`). That covers an earlier plan's trench, and free duct. Rented duct is still forgotten.

**Tried.** Showing rented duct too, at a rate of 0, was built. To force that cable of the best plan then cost its rent, as the fuzzer found: 1,594.84, for 1,500. It was taken out.

**Test.** `a_plan_whose_sites_are_all_served_at_one_spot_stands_for_those_before_it` in `crates/maps/tests/imports/laws/quarters.rs`, with rented duct as an expected failure.

**Cost.** The bill counts those metres.
