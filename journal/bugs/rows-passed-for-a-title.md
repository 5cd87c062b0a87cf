# Rows above a row of headings were dropped as a title

Class 1. Fixed. Found by the outside test of files.

**Seen.** Tariffs in two blocks lost the first if its prices read `90 €`. So did a sorted `track,never`, existing cable as `from,to` by name, and a dump in hexadecimal.

**Cause.** A title was told from a row by a test of numbers that was narrower than the one that reads the table.

**Fix.** The table's own reader of amounts decides, and for routes the ids of the towns. Repeated headings are passed over. Every title is printed. See [the design](../reading-files.md).

**Test.** `a_row_with_any_amount_that_the_table_reads_is_no_title` in `crates/maps/tests/imports/accounts.rs`, and `cable_with_no_number_is_no_title` in `crates/maps/tests/imports/accounts.rs`.

**Cost.** `track,25` above a blank row and the headings is still a title, since `Version,3` is one. It is printed.
