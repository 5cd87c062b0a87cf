# A GeoPackage's generated column was left out without a word

Class 1. Fixed.

**Seen.** With `revenue` generated from `homes`, every site had to be served. A blob or an infinity in a cell passed for a blank too.

**Cause.** SQLite counts generated columns as hidden, and only the others were selected.

**Fix.** Stored ones are read. One that is computed on reading could take any time, so it is refused if the import would use it, and otherwise noted. A value that cannot be read stays as text, and so is refused where a number is due.

**Test.** `no_column_of_a_geopackage_is_passed_over` in `crates/maps/tests/imports/readers.rs`.

**Cost.** None.
