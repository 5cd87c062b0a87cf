# A Ctrl-Z stayed in the last line

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** With a line ending after it, a last Ctrl-Z turned a tariff's last row off, or had a sheet or a GeoJSON refused. An instance was refused if one followed its `EOF` at once.

**Cause.** It was dropped only as a file's very last byte, and never from an instance.

**Fix.** It is dropped from the white space at the end, by the solver's and the checker's parsers too.

**Test.** `a_line_may_end_after_the_last_ctrl_z` in `crates/maps/tests/imports/exports.rs`, and `a_last_ctrl_z_is_no_part_of_an_instance` in `crates/steiner/src/format/tests.rs` and `crates/proof/tests/instance.rs`.

**Cost.** None.
