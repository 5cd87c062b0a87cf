# The tariff for Naples priced every road

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** With rows for the provinces `NA` and `SA`, a plan cost 4,040 and not 11,180. A `never` for `NA` was refused. 0.4 was right.

**Cause.** [`NA` had become a blank](na-in-a-tariff-turned-its-row-off.md) in any column with no empty cell.

**Fix.** Among codes of two capitals it is one, unless the row for drops has it. Such a word is also a value where it would hide the row for `other` in a sheet with one attribute.

**Test.** `na_among_provinces_is_a_province` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** A blank that R wrote among such codes is a value again, if the sheet has no row for drops.
