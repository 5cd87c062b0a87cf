# A plan with no cable forgot the duct that serves it

Class 1. Fixed. Found by the outside fuzzer of plans' figures.

**Seen.** With no exchange, all of a plan's sites may be served at one spot of built cable, and it then has no cable. Given alone to the next quarter, that was dug again.

**Cause.** A plan had only the built cable that lies on its routes.

**Fix.** Such a plan keeps the way from that spot to a road (`plan/spot.rs`). Free cable is shown, with no premises. Rented duct is in the plan's head, as `unused_duct`, which an import reads if the file has no cable.
To show rented duct as a cable, at a rate of 0, was tried first. To force that cable of the best plan then cost its rent: 1,594.84, for 1,500.

**Test.** `a_plan_whose_sites_are_all_served_at_one_spot_stands_for_those_before_it` and `rented_duct_that_a_plan_only_taps_is_not_billed_and_keeps_its_rent`, in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** The bill counts the metres of the free cable. A copy that a GIS makes of the plan's features alone has no head, so [its sites keep the duct too](a-copy-of-a-plans-layers-forgets-rented-duct.md).
