# The page dropped fields, and took no Shapefile of towns

Class 5. Fixed.

**Seen.** *Price a km* was dropped for a plan along roads, and a sheet's name for towns. Towns and routes took one file, so a Shapefile lacked its parts. Found by the outside test of clients.

**Cause.** Only the roads' numbers were looked for among what went unused. Two inputs lacked `multiple`.

**Fix.** One table says which file each option needs. The inputs take several files.

**Test.** `test_a_field_of_the_other_kind_of_plan_is_not_dropped` and `test_towns_and_routes_take_all_parts_of_a_shapefile` in `tests/test_page_forms.py`.

**Cost.** None.
