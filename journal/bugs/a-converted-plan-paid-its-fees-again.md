# A plan in another format paid its fees again

Class 1. Fixed. Found by the outside test of files.

**Seen.** Saved as KML, as a sheet or as one layer, and given as `--existing`, it had two of three flats pay again.

**Cause.** Its sites were sought only in two formats.

**Fix.** They are sought in any file that has a plan's cables. See [the design](../reading-files.md).

**Test.** `a_plan_that_was_saved_as_a_sheet_has_paid_its_fees` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** None.
