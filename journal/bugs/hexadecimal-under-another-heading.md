# PostGIS's hexadecimal was refused under most headings

Class 5. Fixed. Found by the outside test of files.

**Seen.** Shapes under `way` or `geog` were no layer, and those with ISO's heights were unreadable.

**Cause.** It was tried only under ten headings, and in one dialect.

**Fix.** A column holds shapes if its first cell reads as one, in either dialect, or if `--column shape=` names it. See [the design](../reading-files.md).

**Test.** `hexadecimal_is_found_under_any_heading_and_with_isos_heights` in `crates/maps/tests/imports/bindings.rs`.

**Cost.** None.
