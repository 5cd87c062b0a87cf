# A built `Drop` served the neighbours

Class 1. Fixed. Found by the outside test of files.

**Seen.** It was taken for a feeder.

**Cause.** Its class was compared letter for letter.

**Fix.** It is compared as the tariffs compare it, and stored in lower case. See [the design](../reading-files.md).

**Test.** `a_built_drop_is_one_in_any_case` in `crates/maps/tests/imports/statuses.rs`.

**Cost.** None.
