# A road through a building was dug to its far wall

Class 1. Fixed.

**Seen.** A building that `--site` moved onto a road cost up to its width more, or less, than a new import of it. Found by the outside fuzzer of plans' figures.

**Cause.** A road had one spot for each building. Both walls are at no distance, so rounding chose.

**Fix.** A road or a leased duct serves a building at every wall that it meets. The recipe says so, and the variants of a stored instance keep its one wall, so that they differ from it by their change alone.

**Test.** `a_building_that_is_moved_onto_a_road_is_served_at_the_first_wall` in `crates/maps/tests/imports/laws/changes.rs`.

**Cost.** A few more edges for each such building.
