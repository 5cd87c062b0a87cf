# A blank `location_id` was refused as a repeat

Class 5. Fixed. Found by the outside test of the readers' fixes.

**Seen.** Row 3 had no id, another row had the id 3, and the file was refused. 0.4 took it.

**Cause.** The row's number stood in for the blank before repeats were looked for.

**Fix.** Only ids that the file gives are compared.

**Test.** `a_blank_id_of_an_address_repeats_none` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** None.
