# Headings in two rows lost their columns

Class 1. Fixed. Found by the outside test of files.

**Seen.** With `id` and `revenue` merged over two rows, and `lat,lon` in the second, sites had row numbers for ids and no revenue.

**Cause.** The first row was a title, and a column with no heading was never named.

**Fix.** A blank heading over a filled column takes the word above it. One that is still blank is named by its number. The first version gave pandas' row numbers a title for their heading. See [the design](../reading-files.md).

**Test.** `headings_may_take_two_rows` in `crates/maps/tests/imports/accounts.rs`, and `a_title_is_no_heading_for_the_rows_numbers` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** None.
