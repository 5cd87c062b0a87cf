# A plan for one site forgot that site's built drop

Class 1. Fixed. Found by a property test of plans that are given back.

**Seen.** With no exchange, a plan served one site, whose drop an earlier plan had dug. It showed no cable. Given alone to the next quarter, the drop was dug again, for 157.58.

**Cause.** [Such a plan keeps the way to a road](a-plan-with-no-cable-forgets-what-was-built.md), unless it has a cable. The solver's tree had the free drop, which counted as one. But that led to no site, so it was not shown.

**Fix.** Free dead ends are taken out first, where they are all the cable that a plan has (`plan/spot.rs`).

**Test.** `a_plan_that_is_built_in_any_form_leaves_nothing_to_pay_again` in `crates/maps/tests/imports/laws/built.rs`, which found it, with the seed 898.

**Cost.** None.
