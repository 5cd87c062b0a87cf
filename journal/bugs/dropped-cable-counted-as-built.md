# A map of changes made dropped cable free

Class 1. Fixed.

**Seen.** Given as `--existing`, it let a farm be reached for 400, where 11,400 is right. Found by the outside test of clients.

**Cause.** No reader looked at `change`.

**Fix.** A `dropped` feature is no part of a plan, so such a map is read as the later plan.

**Test.** `what_a_map_of_changes_has_dropped_is_no_part_of_a_plan` in `crates/maps/tests/imports/edits.rs`.

**Cost.** None.
