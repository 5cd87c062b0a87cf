# A plan left out built cable that it needed

Class 1. Fixed.

**Seen.** A house beside an exchange was within reach of the exchange's built drop. The plan served it with no cable, so a third quarter that was given only that plan dug the drop again. Found by the outside test of bills, curves and variants, as a lead that the property test then met.

**Cause.** The drop's first vertex is at the exchange, so the route had no length and nothing was drawn.

**Fix.** Off the roads, a route of no length is second choice (`plan/routing.rs`). A plan with no exchange whose sites need no cable between them still draws none, so it cannot stand for the plans before it.

**Test.** `a_plan_that_is_given_back_costs_only_its_rent` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** None.
