# A KML attribute's shown name was passed over

Class 1. Fixed. Found by the outside test of clients.

**Seen.** Revenues were not read, and unbuilt cable was free, if the heading was a `displayName`, or had a colon in a description's table.

**Cause.** Only the internal name counted, letter for letter.

**Fix.** An attribute goes by its shown name too, unless another has that name. A last colon is dropped.

**Test.** `a_kml_attribute_goes_by_the_name_that_is_shown` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** A plan carries such an attribute under both names. `--column` names a heading without its colon.
