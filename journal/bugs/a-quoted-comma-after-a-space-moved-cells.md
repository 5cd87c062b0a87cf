# A comma within quotes after a space moved the later cells

Class 1. Fixed. Found by the outside test of the clients' fixes.

**Seen.** `9, "Main St, Town", , 1500` lost its revenue, in a row that left out its last cell.

**Cause.** Quotes after a space do not hold a cell together.

**Fix.** Such a cell is refused, and the message names the space.

**Test.** `a_comma_within_quotes_after_a_space_moves_no_cell` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
