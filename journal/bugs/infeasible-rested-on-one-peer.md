# `infeasible` rested on one peer's word

Class 1. Fixed.

**Seen.** Only with a planted flaw: a presolve that says there is no tree, and does not ask the checker.

**Cause.** A verdict's tree was priced by each peer that took it, but the lack of one was believed.

**Fix.** `Instance::has_solution`. A peer takes `infeasible` only once its own reading of the file agrees, as does a restore. A worker that says otherwise fails, and the job passes on. A peer with no memory to read the file takes the sender's word, as it does for a tree.

**Test.** `a_presolve_that_wrongly_finds_no_tree_ends_no_job` in `cli/tests/end_to_end/receipts.rs`.

**Cost.** Keepers parse an infeasible job's file before they vouch for its end.
