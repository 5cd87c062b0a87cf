# Ordinary exports were refused

Class 5. Fixed. Found by the outside test of the clients' fixes.

**Seen.** `NA` as a revenue, `10 EUR`, a last Ctrl-Z and a KML in UTF-16 with no mark were refused. So was cable whose WKT had spaces that do not break, and such a road was skipped.

**Cause.** Sheets and layers each had a rule for UTF-16. Nothing read the others.

**Fix.** They share one (`read/encoding.rs`). A library knows the currencies' codes, so `10 MIO` is still refused. A program's null is a blank in a column with no empty cell. A dash, `n/a` or `None` as a revenue may mean 0, and the refusal now says so.

**Test.** `a_programs_null_is_a_blank_revenue`, `a_currency_may_be_a_code`, `a_last_ctrl_z_is_no_part_of_a_file`, `a_kml_in_utf_16_needs_no_mark` and `a_shape_may_have_spaces_that_do_not_break` in `crates/maps/tests/imports/exports.rs`.

**Cost.** The dependency `iso_currency`.
