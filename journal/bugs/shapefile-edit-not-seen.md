# A Shapefile that was edited in place was read with a road's old course

Class 1. Fixed.

**Seen.** The plan followed the old course, for 1,020 in place of 2,020.

**Cause.** Records were read one after another. A GIS writes a shape that has grown at the end, and leaves a gap after one that has shrunk. Only the `.shx` says so.

**Fix.** The `.shx` is followed, also from an archive and from the page. Without one, a surplus record replaces the one whose number it bears, and any other misfit is refused.

**Test.** `a_shapefile_that_was_edited_in_place_is_read_as_edited` in `crates/maps/tests/imports/readers.rs`.

**Cost.** The API's files take `shx`. A `.shp` or `.dbf` that is cut short is refused, where its last roads were only reported.
