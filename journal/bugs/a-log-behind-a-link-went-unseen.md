# Two guards of a plan's file went by the name as it was typed

Class 2. Fixed.

**Seen.** `--avoid link.gpkg`, a link to a GeoPackage that QGIS had open, was read without the area that had just been drawn: 1,020 for 1,621, and "optimal". A plan could be written under such a log too.
And `what-if --start p.gpkg:cables --gpkg p.gpkg` replaced its own start, which it refuses without the `:cables`.

**Cause.** SQLite keeps its log beside the file that the links lead to, and `ensure_closed` looked beside the link. `what-if` held its outputs against a name that still had its layer.

**Fix.** `ensure_closed` follows the links. `what-if` takes the name from the file that it has opened.

**Test.** `the_log_of_a_geopackage_is_found_behind_a_link` and `a_start_that_is_named_with_its_layer_is_not_overwritten`, in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** None.
