# Beside a penalty, `--round auto` left a plan with prizes no digits

Class 1. Fixed. Found by the outside test of the fixes to plans.

**Seen.** A grid of floats below 1, with prizes and one dead end of 1e15, was rounded to whole numbers. Python gave a tree of 8.07 as `optimal_rounded`, with a bound of 0, where the best costs 4.54. So did 0.4. [Huge floats](python-refuses-huge-floats.md) beside a penalty got the same, where they had been refused.

**Cause.** `auto` rounds until ample tolls fit, and those count every edge. It cannot change, since a stored job finds its decimals anew.

**Fix.** A new job takes the decimals that fit [without the penalties](a-penalty-overflowed-the-tolls.md), and stores their number, as it does for prizes (`Instance::decimals_for_prizes`).

**Test.** `test_a_penalty_takes_no_digits_from_a_tree_with_prizes` and `test_a_fleet_keeps_those_digits_and_proves_them`, in `tests/test_callers.py`.

**Cost.** Such a file is read a few times more, and any with sites that `auto` rounds is searched for penalties. A job that a fleet has stored keeps its rounding, and so does a run that an earlier release saved.
