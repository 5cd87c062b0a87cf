# Quotes after a space stayed in the cell

Class 1. Fixed. Found by the outside test of clients.

**Seen.** The tariff `2, "track"` priced nothing, and a heading that was written so was not read.

**Cause.** The library takes a quote for one only at the start of a cell.

**Fix.** Such quotes are taken off. A delimiter between them [is refused](a-quoted-comma-after-a-space-moved-cells.md).

**Test.** `quotes_after_a_space_are_no_part_of_a_cell` in `crates/maps/tests/imports/spellings.rs`.

**Cost.** None.
