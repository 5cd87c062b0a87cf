# A curve left another map's plan in place

Class 1. Fixed.

**Seen.** With a target that no plan meets, `curve` exited with 0, and `--geojson` and `--bill` still held the last run's plan. Found by the outside test of clients.

**Cause.** Nothing was written for an outcome with no plan.

**Fix.** It writes a plan with no cables and a bill of the one row `no plan`, as `solve` does.

**Test.** `test_a_target_with_no_plan_leaves_no_earlier_plan` in `tests/test_callers.py`.

**Cost.** None.
