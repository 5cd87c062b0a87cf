# R's `NA` beside `Asphalt` was refused

Class 5. Fixed. Found by the outside test of the readers' fixes.

**Seen.** A sheet of tariffs from R was refused if its surfaces had capitals and it had no row for drops.

**Cause.** Beside any word with a capital, [`NA` might be a region](na-in-a-tariff-has-two-readings.md).

**Fix.** It is none in a road's usual attributes, such as `surface`.

**Test.** `na_is_no_surface` in `crates/maps/tests/imports/blanks.rs`.

**Cost.** None.
