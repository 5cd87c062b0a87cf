# Forcing a plan's own cable forced another on its line

Class 1. Fixed.

**Seen.** Forcing a laid drop to a duct was proved to cost 10,000, and forcing built cable dug a trench beside it. Found by the outside test of bills, curves and variants.

**Cause.** A road and its duct have edges on one line, and a site has a drop to each. The first of those was taken.

**Fix.** The edge that the original's plan has is taken. With no plan at hand it is the cheaper, and a site with one vertex keeps both drops for the solver to choose from.

**Test.** `to_force_any_cable_of_the_best_plan_costs_nothing` and `a_drop_to_a_duct_in_the_road_is_forced_without_the_plan_at_hand` in `crates/maps/tests/imports/laws/changes.rs`.

**Cost.** Where there is such a choice, the command makes the variant twice.
