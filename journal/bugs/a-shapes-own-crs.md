# A GeoJSON shape's own `crs` was passed over

Class 1. Fixed. Found by the outside test of files.

**Seen.** Sites from PostGIS lay 160 m off.

**Cause.** Only the top of the file was looked at.

**Fix.** That of a shape or a feature counts, and they must all agree. See [the design](../reading-files.md).

**Test.** `a_geojson_shape_may_name_its_own_system` in `crates/maps/tests/imports/conventions.rs`.

**Cost.** None.
