# An area to avoid whose ring was made of several lines held nothing

Class 1. Fixed.

**Seen.** In a GeoPackage of the type `MultiSurface`, as land registers write them, an area was ignored without a word: 1,020 for 1,621. Alone, such an area was refused, and among roads its outline was taken for a road.
A road that a GIS had clipped into a `GeometryCollection` of lines was skipped, with only a finding.

**Cause.** The reader did not know a `CurvePolygon`, so its rings passed for lines. After a plain polygon, each line of a compound ring passed for a ring of its own, with nothing inside.

**Fix.** Every polygon counts its rings, and a compound curve is one line. A collection is read if its shapes are of one kind, in GeoJSON too. Arcs are still refused.

**Test.** `an_area_whose_rings_are_compound_curves_is_avoided_but_for_its_holes` and `a_collection_of_shapes_is_read_if_they_are_of_one_kind`, in `crates/maps/tests/imports/readers.rs`.

**Cost.** None.
