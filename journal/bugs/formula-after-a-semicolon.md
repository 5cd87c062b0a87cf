# A formula after a semicolon in a name was not defused

Class 5. Fixed.

**Seen.** The name `Weg;=1+1;` was written as it is. Where the decimal mark is a comma, Excel splits at semicolons, and would get the cell `=1+1`.

**Cause.** Only a cell's first letter was looked at.

**Fix.** Each part after a semicolon, a tab or a line break is defused too, also behind spaces and quotes.

**Test.** `no_part_of_a_name_is_a_formula_wherever_a_spreadsheet_splits_it` in `crates/maps/tests/imports/plans.rs`.

**Cost.** A list such as `1;-1` gains an apostrophe.
