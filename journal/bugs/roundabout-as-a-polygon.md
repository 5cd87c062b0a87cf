# A roundabout that was saved as a polygon cut its road

Class 1. Fixed. Found by the outside test of files.

**Seen.** The plan went round, with one `unreadable` road in the report.

**Cause.** A layer of roads gave only its lines.

**Fix.** A polygon with a `highway` is the road round it, as in an `.osm.pbf`. See [the design](../reading-files.md).

**Test.** `a_roundabout_that_was_saved_as_a_polygon_is_a_road` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** None.
