# `1,200` without quotes was read as 1, if a blank made room for it

Class 1. Fixed.

**Seen.** Under `from,to,cost,` the row `a,b,1,200` gave a route of 1. So did a sheet in which every row had such a number and a blank last cell.

**Cause.** A cell under a blank heading could hold anything, and a surplus blank was allowed if all rows had one.

**Fix.** A number straight after a whole amount is refused if it has no heading, or if it has three digits and has pushed a cell past the last heading.

**Test.** `a_sheet_that_splits_a_number_or_hides_a_row_or_is_cut_short_is_refused` in `crates/maps/tests/imports/readers.rs`.

**Cost.** A column of numbers straight after an amount needs a heading.

**Tried.** Under `cost,comment` the row `1,200` is a sound row with the comment 200, as in any spreadsheet. Refusing that would refuse `cost,km` too.
