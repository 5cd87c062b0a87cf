# A merged cell counted only for its first row

Class 1. Fixed.

**Seen.** `serve` 0 was merged over two sites, and the second was served.

**Cause.** The merged ranges were never read.

**Fix.** A range's value holds in each of its rows, and a number in each of its columns too. What it covers is dropped. Text is not spread sideways, since a class that is merged over the next column is no condition there.

**Test.** `a_merged_cell_holds_for_each_of_its_rows` in `crates/maps/tests/imports/readers.rs`.

**Cost.** The sheet is read twice.
