# A variant rewrote dear edges that nobody had asked it to touch

Class 1. Fixed.

**Seen.** Beside a cost of 15 decimals, edges of 9,000 and 2,000 both became 1152.92, and the variant took the dearer.

**Cause.** It copied the solver's units, in which every cost from 2^60 up is the same.

**Fix.** It copies the stated cost wherever the units differ from that.

**Test.** `a_variant_keeps_costs_that_are_too_dear_for_the_solvers_units` in `crates/cli/tests/end_to_end/what_if.rs`.

**Cost.** None.
