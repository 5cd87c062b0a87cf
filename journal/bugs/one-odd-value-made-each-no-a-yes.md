# One odd value under `built` made each no a yes

Class 1. Fixed. Found by the outside test of the readers' fixes.

**Seen.** With `Y`, `N` and one `?` under `built`, all cable was free, and so it was with Access's -1 and 0. 0.4 left out the `N` and the 0. `constructed=no` was free in both.

**Cause.** To spare a column of years, one of yes and no had to have nothing else, or a whole word. Its headings had a list of their own.

**Fix.** Any yes or no makes it one, but for a digit among years. Its other values are refused. The plain words for built serve as its headings.

**Test.** `one_odd_value_does_not_turn_each_no_into_a_yes` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** None.
