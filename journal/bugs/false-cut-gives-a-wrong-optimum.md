# The LP started from an invalid cut, and proved a wrong optimum

Class 1. Fixed.

**Seen.** With `--no-verify --without presolve` a plain file of 10 edges was `optimal` at 1772, and the optimum is 1761. With default flags the checker rejected the step and the run carried on without the LP, which hid it.

**Cause.** `Levels::add` (`steiner/src/lp/levels.rs`) marked the vertices inside a cut with the cut's sink, to save clearing an array. That takes each sink to come once. A hanging hub's layer reuses a sink, so a site of the earlier layer still counted as inside. The hub's row then lacked the arcs out of that site, and forbade every tree that passes through it. Only low tolls make such a tree optimal, and no family of our fuzzing had them.

**Fix.** Each layer has a mark of its own. The two other arrays that are marked by sink, in `Descent` and `Raises`, get their cuts grouped by sink, so each sink comes once there.

**Test.** `the_first_cuts_of_the_lp_let_a_tree_pass_through_a_site` in `steiner/tests/leaves.rs`. The family `hub_with_low_tolls` is now in `differential.rs` too.

**Cost.** None.
