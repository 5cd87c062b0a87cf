# A cable that two earlier plans held no longer served the site at its end

Class 1. Fixed. Found by a test of [plans with no cable](a-plan-with-no-cable-forgets-what-was-built.md).

**Seen.** With a reach, and two plans as `--existing` that both have one cable, a site that it served got a new drop: 4,171.85, for 3,963.43 with either plan alone.

**Cause.** A plan stops just at a site's rim, and rounding may put its end outside. So the end of a built line has some slack. But two copies are traced as one line that goes there and back, and has no end there.

**Fix.** A point where built cable turns back has that slack too (`roads/access.rs`).

**Test.** `a_cable_that_two_plans_hold_serves_whom_it_did_in_one` and `rented_duct_that_a_plan_only_taps_is_not_billed_and_keeps_its_rent`, in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** None.
