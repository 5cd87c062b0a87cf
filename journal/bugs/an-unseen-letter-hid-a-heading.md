# A letter that cannot be seen hid a heading or a class

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** `revenue` was not read if a byte order mark stood before it, within quotes or under a title. A class with a zero-width space priced nothing. Two files that were put together were refused.

**Cause.** Only white space and NULs were trimmed.

**Fix.** Byte order marks, zero-width letters and marks of direction are trimmed from each cell of a sheet.

**Test.** `a_letter_that_cannot_be_seen_changes_nothing` in `crates/maps/tests/imports/pasted.rs`.

**Cost.** None. A layer's attributes are not trimmed so.
