# A plan of over 2 GiB panicked as a GeoPackage

Class 4. Fixed.

**Seen.** After the proof, `solve --gpkg` exited with 101, and printed no answer. An ordinary plan reached that size at about 4.4 million sites.

**Cause.** The database was built in memory and asked for as one block, and SQLite allocates under 2 GiB at a time.

**Fix.** Its pages go straight to the file. See [the design](../writing-a-geopackage.md).

**Test.** `sqlite_reads_a_row_that_lies_across_the_page_of_locks` in `crates/maps/src/read/gis/write/pages.rs` covers the one place where size matters, on a sparse file.
