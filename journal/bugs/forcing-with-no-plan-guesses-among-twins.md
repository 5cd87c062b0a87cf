# With no plan at hand, forcing guesses among cables on one line

Class 1. Fixed.

**Seen.** `what-if --force` of a best plan's own cable, with neither `--start` nor `--solve`, can give a variant that costs more. It takes two edges on that line. Listed as a limit by the fix for such twins.

**Cause.** The line does not say which is meant, so their rates decide.

**Fix.** The original's plan always decides. The command solves the original first if it has none, and a peer refuses the change until the job has a tree.
The plan was also ignored beside a change of tariffs or sites, which numbers the edges anew. They are now found again by their places and roles.

**Test.** `test_a_cable_of_the_best_plan_is_forced_for_nothing_without_that_plan` in `tests/test_callers.py`. In `crates/maps/tests/imports/laws/changes.rs`: `the_plans_own_twin_is_forced_beside_another_change_too`, and
`to_force_a_cable_of_the_best_plan_costs_nothing_without_that_plan_or_asks_for_it`. That replaces an expected failure which asked `maps`, with no solver, to know the best plan.

**Cost.** On such a line, `what-if --force` without `--start` takes as long as a solve.
