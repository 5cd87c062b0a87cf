# A KML's placemarks were lost for their folder or their shape

Class 1. Fixed. Found by the outside test of files.

**Seen.** A folder `Sites` hid `New sites`. A building drawn as a path, or a ring of cable drawn as a polygon, was in no plan.

**Cause.** The decoder dropped what did not suit the flag, and nothing counted it.

**Fix.** It keeps every placemark. What no flag takes is refused if it may have been meant for one, and else counted in a warning. The first version refused a plan's own `report` folder. See [the design](../reading-files.md).

**Test.** `no_placemark_is_lost` in `crates/maps/tests/imports/accounts.rs`, and `to_remove_any_record_changes_the_instance_or_what_is_said` in `crates/maps/tests/imports/unsaid.rs`, and `a_plans_report_is_not_taken_for_more_sites` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** All placemarks are held for a moment, whichever the flag takes.
