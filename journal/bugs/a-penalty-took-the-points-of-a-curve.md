# Beside a penalty, a curve lost its points

Class 5. Fixed. Found by the outside test of [the fix for penalties](a-penalty-took-the-digits-of-a-plan.md).

**Seen.** A grid of floats below 1, with one dead end of 1e15, had a curve of 2 points and not 8. Its plan for a budget served 7 premises and not 13, as `feasible`.

**Cause.** A curve's local solves did not take back the decimals that the penalty had cost, as `solve` and a fleet do. And the curve counted its prices and trimmed its trees in the whole numbers that were left.

**Fix.** Both take those decimals.

**Test.** `test_a_penalty_takes_no_points_from_a_curve` in `tests/test_callers.py`.

**Cost.** Each variant of such a file is read a few times more.
