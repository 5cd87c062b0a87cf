# `--crs` moved an ordinary GeoJSON to the equator

Class 1. Fixed.

**Seen.** With `--crs` for a sheet, an area to avoid was ignored and a built plan was dug again. A layer with its axes swapped was ignored too.

**Cause.** The flag applied to every file that named no system, and nothing noticed a layer 5,000 km away.

**Fix.** A GeoJSON whose numbers all fit degrees stays in degrees, if it is a plan or the given system is projected. A layer with nothing within 100 km of a circle round the sites is refused (`gis/region.rs`).

A system in degrees has [its own page](old-degrees-taken-for-the-wrong-file.md).

**Test.** `a_system_for_a_sheet_does_not_move_a_geojson_in_degrees` and `a_layer_that_lies_nowhere_near_is_refused` in `crates/maps/tests/imports/places.rs`.

**Cost.** A sound layer for another region is refused, and must be left out. Swapped axes go unseen where latitude and longitude are within a degree of each other.
