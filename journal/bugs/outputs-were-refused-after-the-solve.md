# Some outputs were refused only after the solve

Class 5. Fixed. Found by the design review, and by the outside tests of formats and of callers.

**Seen.** Equipment on rings was refused late for a file in pieces. So was a workbook for over a million sites, for a text or with `--phases`. From 530,000 sites on, a workbook passed the check and then failed. `submit --wait` made every check once its job was running.

**Cause.** Text and pieces each had checks of their own. The limit on sites was that on rows, though a site has two cables.

**Fix.** Both forms make both checks, and `submit` makes them before the upload, unless its file is a pipe. Rows that a worksheet cannot hold go on in another, since no count of sites foretells the cables.

**Cost.** `submit` with a plan's file reads its map twice.

**Test.** `an_output_that_cannot_be_made_is_refused_before_any_job_or_solve` in the end-to-end `gate.rs`, and `rows_that_one_worksheet_cannot_hold_go_on_in_another` in `maps`.
