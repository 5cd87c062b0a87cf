# A road's column hid a note whose heading begins alike

Class 1. Fixed. Found by the outside test of [the fix for notes of progress](a-note-of-progress-is-told-by-its-heading.md), which caused it. It was never released.

**Seen.** The roads have `installed_by`, and the planner adds `installed=no` to their plan. What was left to build cost 399.98, and not 3,400.02.

**Cause.** Any heading of 9 or 10 bytes passed for a road's longer one, as a Shapefile cuts it.

**Fix.** A column that is there under its own name has not been cut. Only a name with letters beyond ASCII is cut to 9 bytes (`read/tags/progress.rs`).

**Test.** `a_note_counts_beside_a_roads_column_that_begins_alike` in `crates/maps/tests/imports/progress.rs`.

**Cost.** None.
