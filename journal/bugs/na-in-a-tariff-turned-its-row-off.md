# `NA` in a tariff turned its row off

Class 1. Fixed. Found by the outside test of clients.

**Seen.** A sheet from R or a database has `NA` or `NULL` for a blank. Such a row priced nothing, so a forbidden road was dug.

**Cause.** Only an empty cell and `*` matched anything.

**Fix.** So do these words, in a column that has neither, and `import` says so. Beside a real blank, `NA` may be a province. `none` and `NAT` are always values.

**Test.** `a_programs_blank_in_a_tariff_matches_anything` in `crates/maps/tests/imports/blanks.rs`.

**Cost.** A row for a real `NA` [then priced what no other row did](na-in-a-tariff-has-two-readings.md), which is fixed too.
