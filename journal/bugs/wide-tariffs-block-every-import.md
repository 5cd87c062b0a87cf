# Wide sheets of tariffs held a peer's threads for minutes

Class 4. Fixed.

**Seen.** Four sheets of 1,000 rows and 1,500 columns blocked all imports, long after their clients had gone. `import-never-stops` is the same bug.

**Cause.** Every pair of rows was compared, column by column, and the budget was never asked.

**Fix.** The comparing is gone, since warnings come [from counts](tariff-rows-misread.md). Reading asks the budget at each row.

**Test.** `the_budget_is_asked_at_every_row` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** None.
