# An output destroyed the user's own layers

Class 2. Fixed.

**Seen.** `solve --gpkg town.gpkg` replaced a GeoPackage that held the roads and a survey, with exit code 0. `--layers DIR` did the same to a `sites.geojson` that the user had not even named, and so did any flag to a plan in which the works had been noted.

**Cause.** An output was held only against the inputs of the same command. The roads are an input of `import`, and not of `solve`.

**Fix.** Every output is refused, before the work and again before the rename, if its file is a layer, a workbook, or a sheet of places, routes or tariffs that is not as we wrote it (`maps/read/gis/write/ours.rs`). Our GeoPackages and workbooks bear a fixed date, which a GIS or a spreadsheet moves when it saves.

**Not chosen.** Adding the plan's layers to the user's file. It may have a `sites` of its own, and a GIS may have it open. Refusing every file that exists would break each script that is run twice.

**Left.** An edit that leaves no mark is not seen: one by plain SQL, or in a plan's CSV.

**Test.** `an_output_replaces_a_plan_but_no_data_of_the_users` in `crates/cli/tests/end_to_end/writing.rs`.
