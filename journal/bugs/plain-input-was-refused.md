# Input with only one reading was refused

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** These were refused: `50.004°`, `12 000` with a thin space, `1,20,000.00`, a GeoJSON whose `crs` has a `code`, a workbook with a chart sheet, an answer with a byte order mark or in UTF-16, base64 in lines, `{"per_premise": 2000}`, and existing routes under `from,to` once `--column from=` was given for the new ones. `--changes BOTH.GPKG` wrote GeoJSON.

**Cause.** Each reader knew one spelling.

**Fix.** Each is read where its plain form is.

**Test.** `tests/test_as_typed.py` and `crates/maps/tests/imports/pasted.rs`.

**Cost.** None.
