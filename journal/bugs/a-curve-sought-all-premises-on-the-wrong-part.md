# A curve proved a coverage impossible that could be met

Class 1. Fixed.

**Seen.** With no exchange and two parts of the roads, 100% was `infeasible`, though `solve` served all. Found by the outside test of bills, curves and variants.

**Cause.** Serving all premises was solved on the first part that the required sites could be served from.

**Fix.** Unless just one part will do, the solver chooses, by a price above all costs.

**Test.** `all_premises_are_sought_on_each_part_that_the_required_sites_can_be_served_from` in `crates/maps/tests/imports/laws/targets.rs`.

**Cost.** None.
