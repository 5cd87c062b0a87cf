# `may-wipe` let the only copies of a search go

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** Only two machines, both in one site, had the memory for a job. `may-wipe` said yes for that site, and the search began again.

**Cause.** An inventory knew of files alone. Small peers kept no spare of a search that any two peers could work on.

**Fix.** They keep one unless peers of two sites can. An inventory says who holds a draft or a plan with its ledgers, and one machine that is not behind must keep as much.

**Cost.** Small peers store and hold more plans.

**Test.** `a_search_that_only_one_site_can_work_on_is_kept_by_another_before_that_may_go` in `crates/sim/src/tests/copies.rs`.
