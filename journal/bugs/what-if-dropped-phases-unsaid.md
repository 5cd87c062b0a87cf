# what-if dropped its phases unsaid

Class 5. Fixed.

**Seen.** By the outside test of the fixes for callers. `what-if --phases 100` with no `--solve` and no file of a plan showed no phases, and said nothing.

**Cause.** The warning was given only on the way to a solve.

**Fix.** `what-if` gives it when it solves nothing.

**Test.** `test_phases_are_shown_or_said_to_be_idle` in `tests/test_callers.py`.

**Cost.** None.
