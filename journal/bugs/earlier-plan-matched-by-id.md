# Between towns, an earlier plan was stretched to whichever towns now had its ids

Class 1. Fixed.

**Seen.** After the towns were numbered anew, 20 km that were never laid counted as built.

**Cause.** An existing line was drawn on to the towns that it named, however far off.

**Fix.** A plan's line keeps a name only if that town is within 50 m of its end. Other built lines lose a name that does not fit. A plan's sheet has no places, so it is refused if a cable is shorter than its towns are now apart.

**Test.** `a_line_is_drawn_on_only_to_a_town_that_it_leads_to` in `crates/maps/tests/imports/joining.rs`. `the_sheet_of_a_plan_whose_ids_now_mean_other_towns_is_refused` in `crates/maps/tests/imports/towns.rs`.

**Cost.** None.
