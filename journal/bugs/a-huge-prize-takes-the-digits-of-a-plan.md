# Beside a huge prize, `--round auto` leaves a plan no digits

Class 1. Open. Found by the outside test of [the fix for penalties](a-penalty-took-the-digits-of-a-plan.md).

**Seen.** Floats below 1, with one prize of 1e18 for a site that must be served, are rounded to whole numbers. Python gave a tree of 1.23 as `optimal_rounded`, with a bound of 0, where the best costs 0.23. The bounds are true, and `rounded` says how much was cut.

**Cause.** The sum of all prizes must fit beside the costs. A route that no best plan takes is left out of that sum, but a prize that every best plan wins is not.

**Fix.** None has been tried. Such a site would have to become a terminal before the costs are rounded, in the solver and in the checker. Until then, make it one yourself.

**Test.** `test_a_huge_prize_takes_no_digits_from_a_tree` in `tests/test_callers.py`, an expected failure.

**Cost.** None.
