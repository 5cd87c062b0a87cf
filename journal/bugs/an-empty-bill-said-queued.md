# The bill of a target with no plan said that it was queued

Class 5. Fixed.

**Seen.** By the outside test of the fixes for callers. `curve` proved that no plan meets a coverage, and its bill read `no plan,queued`. No release had it.

**Cause.** The [empty plan](a-curve-left-another-maps-plan.md) was drawn from a blank answer, and only its head got the true status.

**Fix.** The bill gets it too.

**Test.** `test_a_target_with_no_plan_leaves_no_earlier_plan` in `tests/test_callers.py`.

**Cost.** None.
