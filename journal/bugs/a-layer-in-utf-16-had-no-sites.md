# A layer in UTF-16 was said to have no sites

Class 5. Fixed. Found by the outside test of clients.

**Seen.** A KML or GeoJSON as PowerShell saves it was refused for a false cause.

**Cause.** It was taken for a sheet.

**Fix.** Such a KML is read. A GeoJSON must be in UTF-8, and the refusal says so.

**Test.** `a_layer_in_utf_16_is_no_sheet` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
