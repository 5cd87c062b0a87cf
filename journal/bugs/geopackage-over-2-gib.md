# A GeoPackage of over 2 GiB was refused

Class 5. Fixed. Found by the outside test of files.

**Seen.** The message was that memory had run out.

**Cause.** It was copied into one block of SQLite's.

**Fix.** So large a file is opened where it lies, read-only. From a pipe it is refused for its size. See [the design](../reading-files.md).

**Test.** `a_geopackage_of_over_2_gib_is_read_where_it_lies` in `crates/maps/tests/imports/flags.rs`.

**Cost.** The command still reads the whole file into memory first.
