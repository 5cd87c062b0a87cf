# A longer row for 1.1 priced the code 1.10

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** A row for `1.1` and a surface beat the row for `1.10`.

**Cause.** Spelling only broke ties between rows with the same columns.

**Fix.** A row that has a value only as the same number gives way to any row that fits and spells it.

**Test.** `a_longer_row_for_another_code_does_not_hold` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** A sheet that spells one width as `2.5` and as `2.50` has two codes, where both rows fit.
