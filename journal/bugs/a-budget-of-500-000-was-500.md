# A budget of `500.000` was 500

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** `--phases 100.000` made 190 phases of 100 each.

**Cause.** Only commas were doubted.

**Fix.** One to three digits, a point, and three more of which the last is 0 are refused, as in a sheet's revenues.

**Test.** `a_budget_whose_point_may_part_thousands_is_refused` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** `1.500` must be written `1.5`. `12.345` is still a fraction.
