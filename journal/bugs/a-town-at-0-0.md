# Cable was laid to a town at 0,0

Class 5. Fixed. Found by the outside test of files.

**Seen.** A geocoder's failure cost 5,600 km.

**Cause.** Proposed routes have no longest length.

**Fix.** Such a town is refused if all others are over 500 km from there. Any other that lies far from the rest gets a warning. See [the design](../reading-files.md).

**Test.** `no_cable_is_laid_to_where_a_geocoder_gave_up` in `crates/maps/tests/imports/bindings.rs`, and `a_town_far_from_all_others_is_named` in `crates/maps/tests/imports/bindings.rs`.

**Cost.** None.
