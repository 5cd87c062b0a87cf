# The page could not choose a sheet of towns, routes or tariffs

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** A workbook with two sheets got the advice `FILE:SHEET`, for which the form had no field. A Shapefile's parts were refused if a `.qpj` or `.qml` was among them.

**Cause.** Only some files had a field for their layer, and the list of parts was short.

**Fix.** *Layers and sheets* has a field for each file. The usual other parts are passed over.

**Test.** `test_the_page_chooses_the_sheets_of_towns_and_routes` and `test_the_page_takes_all_the_parts_of_a_shapefile` in `tests/test_as_typed.py`.

**Cost.** None.
