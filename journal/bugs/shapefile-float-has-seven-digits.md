# A Shapefile's numbers lost digits

Class 1. Fixed.

**Seen.** Costs of 20000000.90 and 20000000.25 both became 20000000, and an id of 18 digits was rounded.

**Cause.** The library takes a field of type F through an `f32`, and one of type N through an `f64`.

**Fix.** Cells are read from their own text (`gis/dbf.rs`). A whole number keeps every digit.

**Test.** `a_shapefiles_numbers_keep_their_digits` in `crates/maps/tests/imports/readers.rs`.

**Cost.** 100 lines of our own in place of the library's reader.

**Tried.** Keeping all the digits of a fraction too. GDAL writes 1234.56 as `1234.559999999999945`, which would have made such costs too fine to add up. A fraction is read as the double that it was.
