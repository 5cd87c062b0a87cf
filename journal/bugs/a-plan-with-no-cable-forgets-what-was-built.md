# A plan with no cable forgets what was built before it

Class 1. Open.

**Seen.** With no exchange, all of a plan's sites may be served at one spot of built cable, and it then has no cable. Given alone to the next quarter, that is dug again. With the plans before it, it is not. Found by the outside fuzzer of plans' figures.

**Cause.** A plan has only the built cable that lies on its routes.

**Fix.** None yet. The plan would have to show cable that feeds nothing, and no rent for it.

**Test.** `a_plan_whose_sites_are_all_served_at_one_spot_stands_for_those_before_it`, an expected failure, in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** None.
