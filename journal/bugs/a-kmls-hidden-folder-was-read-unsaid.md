# A KML's hidden folder was read with no word of that

Class 5. Fixed. A lead from the outside test of files.

**Seen.** Cable in a folder with a `visibility` of 0 was free, though whoever opens the file does not see it.

**Cause.** The element was not read.

**Fix.** Such a folder still counts, since Google Earth saves whatever was unticked to look at the rest, and to leave it out would lose sites. A warning names it, as one does a workbook's hidden rows. `FILE:FOLDER` picks the others.

**Test.** `a_kmls_hidden_folders_are_read_and_named` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** None.
