# A solve that started from its own plan ended worse than that plan

Class 5. Fixed.

**Seen.** From the optimal plan of Lauf with a reach, 4,527,107.18, a solve that was stopped at once ended at 4,529,727.63.

**Cause.** A plan was always matched by place, which is not exact: it draws nothing for a site within reach.

**Fix.** A plan has its `tree`, as runs of edges' numbers (`plan/tree.rs`). They are used if its hash is this file's and its seal fits.

**Test.** `a_plan_starts_its_own_instance_with_its_very_tree` in `crates/maps/tests/imports/plans.rs`.

**Cost.** A few bytes a cable in each plan.
