# A Shapefile's hole that turned the wrong way was closed to cable

Class 1. Fixed.

**Seen.** An area to avoid had a hole, with a road and its sites in it. The road was taken out, and the sites were out of reach.

**Cause.** [Mending overlapping areas](overlapping-areas-cancel.md) made a ring's turn say whether it is a hole. GeoJSON and GeoPackages list their holes. A Shapefile has only the turn, and some programs write it wrongly.

**Fix.** A Shapefile's ring is a hole if the larger rings of its feature cover all its corners (`with_holes_turned` in `avoid.rs`).

**Test.** `a_shapefiles_hole_is_open_whichever_way_it_turns` in `crates/maps/tests/imports/places.rs`.

**Cost.** An outline that lies wholly in another of the same feature is a hole too. A hole that turns wrongly and also touches its outline stays closed.
