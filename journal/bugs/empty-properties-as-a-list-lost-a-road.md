# Empty properties as a list lost a road

Class 1. Fixed. Found by the outside test of clients.

**Seen.** A GeoJSON road with `"properties": []` was skipped as unreadable, and such a site was refused.

**Cause.** PHP writes an empty map so.

**Fix.** An empty list is no properties.

**Test.** `empty_properties_may_be_a_list` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
