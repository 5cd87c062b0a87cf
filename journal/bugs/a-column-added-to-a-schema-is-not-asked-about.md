# A column that was added to a published schema is not asked about

Class 1. Open.

**Seen.** An export of OpenStreetMap's cable, with `osm_id`, `communication=line` and a planner's own `vaihe=kesken`, is free with no question.
Likewise taken unasked: AddressBase's headings beside `buildstatus=Historic`, OpenStreetMap's `communication=construction` and `building=ruins`, and duct with `spare_capacity=0`, which passes for a measurement.

**Cause.** A schema's file lists only the columns that matter, and OpenStreetMap's tags are anybody's words. So an added column cannot be told from the publisher's.

**Fix, in part.** [An id alone claims no schema](a-familiar-heading-silenced-questions.md), and an added column with one of our English statuses is read or asked about, except among OpenStreetMap's roads and sites.

**Meanwhile.** Name the column: `--built vaihe=valmis`, or the same with `--dig` or `--serve`.

**Not tried.** To list all of each publisher's headings.

**Test.** The expected failure is `a_column_that_was_added_to_a_schema_is_asked_about`, in maps.
