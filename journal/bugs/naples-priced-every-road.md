# The tariff for Naples priced every road

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** With rows for the provinces `NA` and `SA`, a plan cost 4,040 and not 11,180. A `never` for `NA` was refused. 0.4 was right.

**Cause.** [`NA` had become a blank](na-in-a-tariff-turned-its-row-off.md) in any column with no empty cell.

**Fix.** Among names, `NA` [has both readings](na-in-a-tariff-has-two-readings.md), and the sheet is refused if they differ. To take it for a value among codes of two capitals misread the blanks that R wrote there.

**Test.** `na_among_provinces_is_a_province` in `crates/maps/tests/imports/blanks.rs`.

**Cost.** Such a sheet needs a row for whatever its provinces do not cover.
