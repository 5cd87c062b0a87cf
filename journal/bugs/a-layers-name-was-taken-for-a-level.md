# A layer's name was taken for a level

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** QGIS merged `roads` and `2025`, and wrote those names under `layer`. Streets that shared a point were left apart, as a bridge.

**Cause.** Any number under `layer` was a level.

**Fix.** A level is from -9 to 9. There is none in a drawing from DXF, or where `layer` names the file in `path`.

**Test.** `the_name_of_a_layer_is_no_level` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** A `layer` beyond that range counts as blank. Its `bridge` or `tunnel` still holds.
