# Rows of tariffs priced what they did not name, or nothing, without a word

Class 1. Fixed.

**Seen.** `other,1` priced every class, `F` priced the class `N`, and `kerb=drop` priced the drops. Rows with `bridge` no, `crosses` no, a heading `État` or a column `notes` never applied. A second column of prices was ignored, and so was a row `existing` with a second condition.

**Cause.** Roads, drops and existing cable each had a loose test of their own. Warnings came from comparing rows in pairs, and not from what they did.

**Fix.** One function says whether a row fits a line (`roads/tariffs/row.rs`). Every price that is given out is counted (`tally.rs`). A row that lost a road, a row that priced nothing and a column that no road has are reported from those counts. A sheet that prices nothing for such a column, or has two prices, is refused.

**Test.** `a_row_prices_what_it_names` and `a_row_that_prices_nothing_is_reported_and_a_sheet_that_cannot_be_meant_is_refused` and `existing_cable_is_priced_by_the_rows_that_name_it` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** `other` is a word like any, in a sheet that has a row `*`. A column of remarks under an unknown heading has [its own page](a-remark-turns-a-tariff-off.md).
