# A site paid for a drop to a spot that was within its reach

Class 1. Fixed. Found by the test of [tapped duct](a-plan-forgets-duct-tapped-at-an-exchange.md).

**Seen.** An exchange stands on a rented duct, and a site 5 m from it has a reach of 10 m. The plan dug a drop for 449.95, or rented duct to the rim, where it needed nothing.

**Cause.** A vertex inside a circle gets a free edge unless the site has an edge to it. The site's own drop counted as one. So it showed only where that drop met the duct just at the exchange.

**Fix.** Only an edge that costs no more than the fee counts (`model/insides.rs`).

**Test.** `a_site_is_within_reach_of_the_spot_that_its_drop_leads_to` in `maps/tests/imports/laws/quarters.rs`.

**Cost.** None.
