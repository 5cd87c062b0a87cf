# A loop in a start stayed in an optimal plan with rings

Class 5. Fixed. Found by the design review, and by the outside test of rules.

**Seen.** The answer listed an edge from a vertex to itself, and `check` refused it.

**Cause.** The test of a plan with rings lets a loop pass, so the start was kept as it was. The checker of answers knows no loops.

**Fix.** A start's loops are left out as it is read, for every solver.

**Cost.** None.

**Test.** Each start of `any_plan_among_parallel_edges_starts_at_no_more_than_its_cost` in `crates/maps/tests/imports/starts.rs` has a loop.
