# A building whose outer way was tagged too was two sites

Class 1. Fixed. Found by the outside test of files.

**Seen.** It had two drops and two fees. The extract of Liechtenstein has one.

**Cause.** A way was a building, whatever it was the outline of.

**Fix.** The way gives its tags to its relation, and is named. See [the design](../reading-files.md).

**Test.** `a_building_whose_wall_is_tagged_too_is_one_site` in `crates/maps/tests/imports/bindings.rs`.

**Cost.** None.
