# A decimal comma made two targets

Class 1. Fixed.

**Seen.** `1500,50` was read as two budgets, and `1,5%` as two coverages. Found by the outside test of clients.

**Cause.** Only groups of three digits counted as one amount.

**Fix.** Decimals and lakhs do too, in each item of a list.

**Test.** `a_list_of_targets_that_could_be_one_number_is_refused` in `crates/maps/tests/imports/laws/targets.rs`.

**Cost.** Two budgets such as `100,50` need a space.
