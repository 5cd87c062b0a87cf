# With no capacities, a later quarter moves a built customer to another exchange, and says nothing

Class 5. Open. Found by the outside test of bids.

**Seen.** The plan keeps every rule, pays for all new cable and shows the site's new `exchange`. But no note counts such sites, and `--equipment` gives them no fibre.

**Cause.** A built customer must stay connected, but to no exchange in particular, and the drawing did not know its old one.

**Fix, in part.** Along roads with capacities the legend has that exchange. A note now names those that differ, and they get fibre.
Elsewhere the import does not match the exchanges of earlier plans, and would have to keep one more id for each site.

**Test.** `a_plan_says_so_if_it_moves_a_built_customer_to_another_exchange` in `maps`. `so_it_does_with_no_capacities` is expected to fail.
