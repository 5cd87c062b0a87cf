# A KML number was text under its shown name

Class 4. Fixed. Found by the outside test of the clients' fixes.

**Seen.** A `double` of `900.125` that is shown as `Revenue` was refused for its decimal mark.

**Cause.** The copy under the `displayName` lost its type.

**Fix.** It keeps it.

**Test.** `a_kml_number_is_one_under_its_shown_name_too` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
