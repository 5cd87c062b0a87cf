# A site got no drop to its second nearest road

Class 5. Fixed.

**Seen.** With a dear road between a site and a cheap track, the optimum was 10,060 in place of 160.

**Cause.** Two unwritten rules left out a road behind another, and one that led on from a nearer one.

**Fix.** The first is gone. The second holds only at the same price, and is in the documents.

**Test.** `a_cheap_road_gets_its_drop_although_a_dear_one_leads_on_from_it_or_runs_between` in `crates/maps/tests/imports/drops.rs`.

**Cost.** [Optima move](../import-optima.md), by -4% to +0.4%. Instances have up to 12% more edges, and some take half as long again to prove.
