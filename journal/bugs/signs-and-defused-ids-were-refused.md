# Most signs of currencies, and a plan's own defused ids, were refused

Class 5. Fixed. Found by the outside test of clients and connectors.

**Seen.** Amounts in `zł`, `kr`, `R$` or `₹` were refused. So was a plan's `--csv` as `--existing`, if an id began with `+`, `-`, `=` or `@`. `--report R.GPKG` wrote GeoJSON.

**Cause.** Four signs were known. The `'` that keeps a spreadsheet from running a cell was taken for a part of the id. One extension was compared by its case.

**Fix.** Any currency's sign is read that cannot be taken for a unit, as `K` or `KM` can. Existing routes may name a town as a plan's sheet does.

**Test.** `a_currency_may_have_its_own_sign` in `crates/maps/tests/imports/exports.rs`, `test_a_geopackage_may_be_named_in_capitals` in `tests/test_as_typed.py`, and `a_plans_sheet_is_read_though_its_ids_were_defused` in `crates/maps/tests/imports/handed_back.rs`.

**Cost.** None.
