# A plan's cables alone pay some fees again

Class 1. Open.

**Seen.** With only a plan's `cables.geojson` as `--existing`, a site that was served within reach pays `connection` again. So does each flat but the first at the end of a drop. The whole plan, or both its layers, pay none. Found by the second outside test of plans' figures.

**Cause.** The cables name one site for each drop, and no other.

**Fix.** None yet. To count each site within reach as connected would waive the fees of those that were not served. Each cable would have to list the sites that it serves, and stored plans do not.

**Test.** `a_plans_cables_alone_pay_the_fee_of_a_site_in_reach`, an expected failure, in `crates/maps/tests/imports/laws/quarters.rs`.

**Cost.** None.
