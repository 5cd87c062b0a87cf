# An exchange takes over the cable of another's customers, if those are not listed again

Class 1. Open.

**Seen.** By the outside test of [the fix for full exchanges](a-full-exchange-is-filled-again.md). With capacities, a second exchange served a new block over 1,000 m of the first one's live trunk, in an `optimal` plan.
With the built customer listed again, the same quarter has no plan.

**Cause.** Built customers that are no sites now are only taken off their exchange's capacity. Their cable is free for any tree.

**Not yet tried.** They could stay in the problem, as sites that must be served where their cable ends. A plan has only their middles, and not their outlines or its reach, so its sites cannot simply be added.
Until then, list the earlier customers among the sites.

**Test.** `no_exchange_takes_the_cable_of_anothers_customers` in `maps`, which is expected to fail.
