# Beside a huge prize, `--round auto` left a plan no digits

Class 1. Fixed. Found by the outside test of [the fix for penalties](a-penalty-took-the-digits-of-a-plan.md).

**Seen.** Floats below 1, with one prize of 1e18 for a site that must be served, were rounded to whole numbers. Python gave a tree of 1.23 as `optimal_rounded`, with a bound of 0, where the best costs 0.23. The bounds were true, and `rounded` said how much was cut.

**Cause.** The sum of all prizes had to fit beside the costs. A route that no best plan takes was left out of that sum, but a prize that every best plan wins was not.

**Fix.** One rule for both, in the solver (`format/penalties.rs`) and in the checker. A penalty is an edge or a prize that is more than all lesser ones together. Where the tolls overflow and some plan pays no penalty,
such edges are left out, and such sites become terminals of the model. The answer still counts their prizes as won. So a file with a prize of 1e300 is no longer refused, with or without `--round`.
A new job looks for penalties again once it has more decimals, since lesser ones may have been rounded to 0: one look left costs of 1e-20 no digits beside prizes of 0.9 and 1e280.
Prizes that rise to such heights with no gap are no penalties, and count towards the [tolls](../../docs/reference/limits.md) as all ordinary ones do.

**Test.** `test_a_huge_prize_takes_no_digits_from_a_tree` and `test_prizes_of_several_ranks_take_no_digits_from_a_tree` in `tests/test_callers.py`, and `prizes_that_every_best_plan_wins_do_not_overflow_the_tolls`, against brute force.

**Cost.** A job that a fleet has stored keeps its rounding, and so does a run that an earlier release saved (`0.4-rounded` in `a_saved_run_goes_on_with_its_tree_its_bound_and_its_nodes`). At first such a run began again.
