# A `--crs` for one file moved another

Class 1. Fixed. Found by the outside test of files.

**Seen.** It was also taken for a Shapefile whose own system was not understood, 215 m off, and for WKT in WGS 84.

**Cause.** Each format had its own rule, and the check between files knew one case.

**Fix.** One function decides for all formats, and prints what it took. A flag that one file needs and that overrules another is refused. `--crs FILE=SYSTEM` names the file. See [the design](../reading-files.md).

**Test.** `a_system_that_one_file_needs_moves_no_other` in `crates/maps/tests/imports/conventions.rs`, and `a_flag_may_name_its_file` in `crates/maps/tests/imports/flags.rs`.

**Cost.** Such imports need the longer flag.
