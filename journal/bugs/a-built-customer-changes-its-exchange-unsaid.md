# A later quarter moves a built customer to another exchange, and says nothing

Class 5. Open.

**Seen.** By the outside test of bids. The plan keeps every capacity, pays for all new cable and shows the site's new `exchange`. But no note counts such sites, and `--equipment` gives them no fibre.

**Cause.** A built customer must stay connected, but to no exchange in particular, and the drawing does not know its old one.

**Not yet tried.** Where there are capacities the legend has that exchange, so the plan could count those that differ, and equip them as new.

**Test.** `a_plan_says_so_if_it_moves_a_built_customer_to_another_exchange` in `maps`, which is expected to fail.
