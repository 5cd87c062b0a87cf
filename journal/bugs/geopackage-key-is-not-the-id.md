# A GeoPackage's key `id` lost to a column `town`, and routes joined the wrong towns

Class 1. Fixed.

**Seen.** The optimum was 5,000 for 100.

**Cause.** The key was kept out of the attributes, so the next name for an id was taken.

**Fix.** A key is an attribute like any other, unless it is called `fid`. In GeoJSON a feature's own id is often only its row, so `town` still goes first there. But if the two are the same ids in another order, no route can show which is meant, and the file is refused.

**Test.** `no_column_of_a_geopackage_is_passed_over` and `towns_with_two_sets_of_the_same_ids_are_refused` in `crates/maps/tests/imports/readers.rs`.

**Cost.** None.
