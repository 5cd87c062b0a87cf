# The code 1.10 got the price of 1.1

Class 1. Fixed. Found by the outside test of clients.

**Seen.** The row for `1.10` priced nothing, if one for `1.1` stood above it.

**Cause.** Both fit as numbers, and the first held.

**Fix.** Of two such rows, the one that spells the road's value holds. A lone `2` still fits `2.0`.

**Test.** `a_code_gets_the_row_that_spells_it` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
