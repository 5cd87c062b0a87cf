# A column that was added to a published schema was not asked about

Class 1. Fixed.

**Seen.** An export of OpenStreetMap's cable, with `osm_id`, `communication=line` and a planner's own `vaihe=kesken`, was free with no question.
Likewise taken unasked: AddressBase's headings beside `buildstatus=Historic`, OpenStreetMap's `communication=construction` and `building=ruins`, and duct with `spare_capacity=0`, which passed for a measurement.

**Cause.** A schema's file listed only the columns that matter, and the schema vouched for all the rest.

**Fix.** A schema vouches only for the headings that its publisher has, which its file now lists as `others`. Any other column is treated as in an unknown layer.
These lists guess at no meaning, and a gap in one costs a question. They are model-written from memory of the specifications, and were held against real files only for OpenStreetMap.
Our own statuses now count as the value of `building`, `communication` and their like. On cable, whole numbers with a 0 among them are kinds, unless they are a price.

**What no program can tell.** In an export where each tag is a column, a real town has hundreds of rare ones, and a planner's mark on three roads looks just like them.
There an unlisted column of roads or sites is asked about if half of the features have it. Cable, and exports with fixed columns such as GDAL's and Geofabrik's, are asked about any.

**Options that lost.** To ask about every column that a schema does not read needs no list, but then no published file imports without a question. The order of the columns does not survive GeoJSON.

**Tests.** `a_column_that_was_added_to_a_schema_is_asked_about` and the three after it, in maps.
