# A `.prj` whose name was in another case was passed over

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** `roads.shp` came with `Roads.prj`, as Windows allows. Its degrees on an old datum were taken for WGS 84, so the roads lay far from their sites.

**Cause.** The parts' names were compared exactly.

**Fix.** They are found in any case: on disk, in an archive and on the page.

**Test.** `test_a_shapefiles_parts_are_found_in_any_case` in `tests/test_as_typed.py`.

**Cost.** None.
