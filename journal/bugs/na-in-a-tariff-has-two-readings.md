# `NA` in a tariff has two readings

Class 1. Open. Found by the outside test of the clients' fixes.

**Seen.** An `NA`, `NULL` or `-` that means a blank turns its row off if its column also has a `*` or an empty cell. `import` warns that the row priced nothing. A real `NA` among `EMEA` and `APAC`, with no such cell, matches anything, which `import` says.

**Cause.** The sheet alone does not say which is meant.

**Fix.** None yet. To ask the roads fails both ways: R writes `NA` in their blanks too, and a town outside the region has none. To refuse every such sheet would refuse ordinary ones.

**Test.** `na_beside_a_star_turns_no_row_off` in `crates/maps/tests/imports/spellings.rs`, an expected failure.
