# Where two parts of an area to avoid overlapped, cable was laid

Class 1. Fixed.

**Seen.** Two boxes as one MultiPolygon let the plan through both: 1,020 in place of 2,020.

**Cause.** The readers lost which rings are holes, so a place in an even number of rings was outside.

**Fix.** Each reader turns a hole against its outline, as a Shapefile does, and a place is inside unless the turns round it cancel.

**Test.** `parts_of_an_area_that_overlap_do_not_cancel_and_a_hole_is_open` in `crates/maps/tests/imports/places.rs`.

**Cost.** A Shapefile's hole that is turned like its outline, against the format, now counts as closed.
