# A phase that served nobody was refused if its layers were two files

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** Its layer of sites has only the exchange, and `--existing` asked for the plan's sites. As one file it was read.

**Cause.** An exchange is in every quarter's plan, so it does not show which cables its layer belongs to.

**Fix.** A layer of sites that has only exchanges goes with the cables that are left over, if these name no customer and there are as many layers of each. Otherwise `import` still asks. To let that layer have unserved customers too was tried, and is wrong: a whole earlier plan in which nothing paid looks the same, and a later plan's customers then paid twice (seed 67 of `a_plans_cables_alone_cost_what_all_of_it_does_or_are_refused`).

**Test.** `a_first_phase_may_have_served_nobody` in `crates/maps/tests/imports/handed_back.rs`.

**Cost.** None.
