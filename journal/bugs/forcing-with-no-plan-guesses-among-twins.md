# With no plan at hand, forcing guesses among cables on one line

Class 1. Open.

**Seen.** `what-if --force` of a best plan's own cable, with neither `--start` nor `--solve`, can give a variant that costs more. It takes two edges on that line. Listed as a limit by the fix for such twins.

**Cause.** The line does not say which is meant, so their rates decide.

**Fix.** None yet. [No gadget was found](../laws-of-figures.md) that lets the solver choose. To solve the original first would make a command of a second take as long as a solve.

**Test.** `to_force_a_cable_of_the_best_plan_costs_nothing_without_that_plan`, an expected failure, in `crates/maps/tests/imports/laws/changes.rs`.

**Cost.** None.
