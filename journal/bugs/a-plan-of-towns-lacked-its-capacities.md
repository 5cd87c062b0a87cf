# A plan between towns lacked its capacities

Class 5. Fixed. Found by the outside test of formats.

**Seen.** No output had the column `capacity`, so the plan given back as `--towns` cost 2 for 11.

**Cause.** Only a site along roads had it in the legend.

**Fix.** A town's is read from the file's Exchanges section, so instances of 0.6 show it too.

**Cost.** None.

**Test.** `a_plan_of_towns_shows_its_capacities` in `crates/maps/tests/imports/gate.rs`.
