# A copy of a plan's layers forgets the rented duct that it only taps

Class 1. Open. Found by the outside test of the fixes to plans.

**Seen.** All of a plan's sites are served at one spot of rented duct, so it has no cable. `ogr2ogr copy.gpkg plan.gpkg cables sites`, or a Shapefile, is given alone to the next quarter. That digs where the duct lies, and says nothing. The plan's own files are right, as are whole copies in the same format, and any copy beside the layer of duct.

**Cause.** [Such duct is kept in the plan's head](a-plan-with-no-cable-forgets-what-was-built.md), which is no part of these layers.

**Fix.** None yet. To show the duct as a cable was built, and failed as that page says. An attribute of a site was weighed and not built: a Shapefile cuts text at 254 bytes, which the line and the attributes that decide its rent exceed.

**Test.** `test_a_copy_of_a_plans_layers_keeps_the_duct_that_it_only_taps` in `tests/test_callers.py`, an expected failure.
