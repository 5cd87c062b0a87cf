# With no exchange, built cable was dug again if a road was nearer, and a variant lost a cheap road

Class 1. Fixed.

**Seen.** Two sites lay 30 m from a road, and 40 m from existing cable that touched no road. The plan dug 1,060 where 80 would do. In a variant, forbidding a causeway that the plan did not use "costs 860 more, and that is proved". It costs the same.

**Cause.** With no exchange a plan is one tree, so one connected part was chosen for it: the one that is nearest to most sites. Sites that a variant had cut off got only their nearest part, and lost the cheap track beside it.

**Fix.** The tree may also lie on any loose cable that several of the sites, and all that must be served, have an allowed drop to or within reach. Once a variant has cut sites off, the same holds for roads (`shared` in `roads/islands.rs`). No site is added to the problem by this.

**Test.** `with_no_exchange_the_plan_may_lie_on_loose_cable_though_a_road_is_nearer` and `sites_that_a_variant_cuts_off_keep_all_their_roads` in `crates/maps/tests/imports/streets.rs`.

**Cost.** Two more searches for each site, where there is loose cable and no exchange.
