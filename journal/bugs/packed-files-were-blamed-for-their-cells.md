# A packed file was refused for a fault that it did not have

Class 5. Fixed. Found by the outside test of files.

**Seen.** A `.csv.gz` was told of a row, a zipped sheet of its shapes, and a sequence of features of trailing characters.

**Cause.** Each was taken for another format.

**Fix.** Each is told what it is, and what to do. See [the design](../reading-files.md).

**Test.** `a_file_that_is_packed_is_told_so` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** None.
