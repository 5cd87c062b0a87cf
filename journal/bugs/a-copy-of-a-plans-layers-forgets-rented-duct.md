# A copy of a plan's layers forgot the rented duct that it only taps

Class 1. Fixed. Found by the outside test of the fixes to plans.

**Seen.** All of a plan's sites are served at one spot of rented duct, so it has no cable. `ogr2ogr copy.gpkg plan.gpkg cables sites`, or a Shapefile, was given alone to the next quarter. That dug where the duct lies, and said nothing.

**Cause.** [Such duct was kept only in the plan's head](a-plan-with-no-cable-forgets-what-was-built.md), which is no part of these layers.

**Fix.** Each served site of such a plan has it too, in `tapped_1` and as many more columns as it takes, since a Shapefile cuts text at 254 bytes (`read/gis/unused_duct.rs`). A copy that has lost some of them is refused. To show the duct as a cable was built, and failed as that page says. A line of another `kind` would be lost by the filter that takes a plan's cables out of its GeoJSON.

**Test.** `test_a_copy_of_a_plans_layers_keeps_the_duct_that_it_only_taps` in `tests/test_callers.py`, and `rented_duct_that_a_plan_only_taps_is_not_billed_and_keeps_its_rent` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** The sites of such a plan have a few columns that only `import` can read.
