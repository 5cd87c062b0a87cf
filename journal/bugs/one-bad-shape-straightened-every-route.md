# One shape that was cut short made every route straight

Class 1. Fixed. Found by the outside test of files.

**Seen.** A route through an area to avoid was laid, since another row's WKT had been cut by a spreadsheet.

**Cause.** Routes that named their towns did without all shapes if any failed.

**Fix.** That fallback is gone, and the row is refused. A test had required it for shapes in metres with no system, and now requires the refusal. See [the design](../reading-files.md).

**Test.** `a_routes_shape_that_is_cut_short_is_refused` in `crates/maps/tests/imports/accounts.rs`, and `routes_that_name_their_towns_do_not_lose_shapes_that_cannot_be_placed` in `crates/maps/tests/imports/saved.rs`.

**Cost.** Such a sheet needs `--crs`, or `--column shape=none`.
