# After a ban, an exchange's drop was given to the customer whose built drop it met

Class 1. Fixed. Found by the outside fuzzer of plans' figures.

**Seen.** An exchange's new drop of 150 m had a customer for its `site`. The costs were right.

**Cause.** With the road between them banned, the two drops passed for one. Only two new drops were told apart there.

**Fix.** A new drop also ends where it meets a built one (`plan/ends.rs`).

**Test.** `an_exchanges_drop_stays_its_own_where_it_meets_a_built_one_on_a_banned_road` in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** None.
