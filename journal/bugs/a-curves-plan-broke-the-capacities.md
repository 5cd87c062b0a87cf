# A curve's plan broke the capacities, and was called optimal

Class 1. Fixed. Found by the outside tests of rules, of bids and of extremes, and by the design review.

**Seen.** `curve --coverage 90%` put 360 premises on an exchange of 200, and said that this was proved optimal. So it did for a budget that was too small, and when its solves were stopped.

**Cause.** Where no solve met a target, the curve fell back on a tree of shortest paths. It mended that only for a longest route, by a second and shorter copy of the table of rules.

**Fix.** A curve holds only trees that [the checker has passed](../one-gate.md). The quick tree is a guide for the first prices, and a plan only if it passes. Otherwise the target is `infeasible` or `unknown`, and its files have no cables.

**Cost.** Each point's tree is checked once more. With capacities, a curve that is stopped before any solve has a tree now often has no plan.

**Test.** `a_curve_has_no_plan_for_a_target_beyond_the_capacities` in `crates/maps/tests/imports/gate.rs`.
