# A forced route that was cut off named a vertex that the planner never made

Class 4. Fixed.

**Seen.** `what-if` said that no routes lead from `vertex 6` in a file of five, and counted it as cut off. A `Study` looked that node up, and raised `IndexError` in place of `Infeasible`.

**Cause.** A forced route's cost moves to a new terminal, and that counted as a site.

**Fix.** It does not (`Draft::cut_off`).

**Test.** `a_forced_route_that_is_cut_off_is_named_by_its_own_ends`, in `crates/maps/tests/imports/variants.rs`.

**Cost.** None.
