# Some coordinate systems were hundreds of metres off, and one in seven was refused

Class 1. Fixed.

**Seen.** The Greek Grid was 325 m off, EPSG:5683 147 m, and EPSG:4807 604 km. Its twin is `epsg-systems-refused`: NAD27 wanted grids, and new codes were unknown.

**Cause.** An old table of PROJ strings was trusted even where it had no shift or no unit. A `.prj` was matched by name alone, and any datum on the modern ellipsoid passed for WGS 84.

**Fix.** `gis/crs/` takes two steps: off the map, and then off the datum. The shift is the most accurate that EPSG's registry has for the place, from the crate proj-core, which also knows the new codes. A datum that nothing places is refused.

Each of the 5,459 codes that PROJ 9 can place was tried at the middle of its region:

| | Within 10 m of PROJ's stated accuracy | 10 to 30 m beyond | Further | Refused |
|---|---|---|---|---|
| Before | 4,484 | 17 | 76 | 882 |
| Now | 5,439 | 2 | 1 | 17 |

The one was EPSG:4805, which was [mended later](two-systems-were-still-misplaced.md).

**Test.** `projected_coordinates_land_within_a_few_metres` and `a_datum_that_nothing_places_is_refused` in `crates/maps/tests/imports/formats.rs`.

**Cost.** The binary holds the registry, of 1.3 MB. Some 270 codes whose datum has no known shift are refused, where they could be far off with no word of it.

**Tried.** proj-core alone refused 86 codes and 636 `.prj` texts that had worked, and misplaced nine. So the projections stay with proj4rs.
