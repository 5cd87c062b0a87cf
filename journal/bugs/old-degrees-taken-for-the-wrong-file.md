# `--crs` in degrees moved a GeoJSON that it was not meant for, or nothing

Class 1. Fixed.

**Seen.** With `--crs EPSG:4314` for a sheet of `x,y`, a plain GeoJSON of roads was moved too, by over 100 m. Given for a sheet of `lat,lon`, the flag was ignored.

**Cause.** The flag is for each file that names no system. A GeoJSON is in WGS 84 by its standard, but not always in fact, and the numbers do not show which.

**Fix.** The readers note which kinds of file take the flag (`gis/crs/takers.rs`). If it is in degrees on an old datum, the import is refused where a GeoJSON and another file both take it, or where no file does and a sheet has `lat` and `lon`. The error says how to settle it.

**Test.** `degrees_on_an_old_datum_are_not_taken_for_a_file_that_they_may_not_be_meant_for` in `crates/maps/tests/imports/places.rs`.

**Cost.** A GeoJSON that really shares an old datum with a sheet must now say so in a `crs` member. If only GeoJSONs can take the flag, they all do.
