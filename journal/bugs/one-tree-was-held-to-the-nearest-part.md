# With no exchange, built cable was dug again if a road was nearer, and a variant lost a cheap road

Class 1. Fixed.

**Seen.** Two sites lay 30 m from a road, and 40 m from existing cable that touched no road. The plan dug 1,060 where 80 would do. In a variant, forbidding a causeway that the plan did not use "costs 860 more, and that is proved". It costs the same.

**Cause.** With no exchange a plan is one tree, so one connected part was chosen for it: the one that is nearest to most sites. Sites that a variant had cut off got only their nearest part, and lost the cheap track beside it.

**Fix.** The tree may also lie on any other part, of roads or of cable, that several of the sites, and all that must be served, have an allowed drop to or within reach (`shared` in `roads/islands.rs`). No site is added to the problem by this.

**Test.** `with_no_exchange_the_plan_may_lie_on_loose_cable_though_a_road_is_nearer`, `to_forbid_a_road_that_the_plan_does_not_use_costs_nothing_though_it_parts_the_map` and `sites_that_a_variant_cuts_off_keep_all_their_roads` in `crates/maps/tests/imports/streets.rs`.

**Cost.** With no exchange, two more searches for each site, until one that must be served rules the other parts out. Two real towns in which every site has a revenue got about 1% more edges, and took up to 0.5 s longer to import. A drop to the part that is chosen may be over 100 m longer than the site's shortest, and one to another part may not. So a change that makes another part the chosen one can still move the optimum, where drops are hundreds of metres long. If it moves the wrong way, [that is not called proved](a-saving-from-other-drops-was-proved.md).

**Tried.** Offering other roads only once a variant had cut a site off. Random maps showed that to part the map is enough.
