# `--built` was ignored where no column of statuses had its value

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** `--built valmis` left all cable free if its column's heading was not known, and so did a heading that was misspelt or cut by a Shapefile. For roads it did nothing. No release had this.

**Cause.** Nothing checked that the flag was heeded.

**Fix.** The ledger keeps what each file made of each value. One that stands only in another column, or that no column could hold, is refused. To take whichever column has it was weighed, but an `8` may be another file's id.

**Test.** `a_value_for_built_that_nothing_heeds_is_refused` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** None.
