# `compare` lost the sites of a plan that a GIS had saved again

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** As KML, zipped Shapefiles, a sheet of WKT or one layer of a GeoPackage, a plan had "dropped" all 38 of its sites, and cost 26,467.50 less than itself, unproved.

**Cause.** Sites were sought only in a GeoJSON, and in a GeoPackage's layer of points. A fee was not known under the name that a Shapefile leaves it.

**Fix.** A plan's sites are sought in every format, as `--existing` does. The cut name counts where another of the plan's is cut too.

**Test.** `a_plan_that_was_saved_as_a_sheet_keeps_its_sites_and_their_fees` in `crates/maps/tests/imports/handed_back.rs`.

**Cost.** Such a file is read twice.
