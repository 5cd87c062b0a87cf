# With a reach, one site's new drop did not serve its neighbours

Class 5. Fixed.

**Seen.** Two sites lie 200 m and 300 m from the road. The drop of the further passes 10 m from the nearer, which still got its own: 610 in place of 400. Random maps showed two siblings. With `--transit`, no drop served a site that had drops itself. And a part of an exchange's drop did not serve a site whose circle it never left.

**Cause.** Such a drop was one edge to a leaf, so nothing else could hang from it. A site that cable may pass through could have no free edges, since they would be a free way. Drops were left out of the cable that may lie wholly within a circle.

**Fix.** A drop that passes other sites ends at a vertex of its own, its *tip*, which has a free edge to each (`roads/tips.rs`). With no exchange a tip alone would pass for a plan with no cable. Where that might be the best plan, one more required leaf holds the plan to the roads (`roads/spurs.rs`). With a reach, a site that cable may pass through is a leaf beside a vertex for that.

**Test.** `the_drop_of_a_site_serves_the_sites_within_its_reach` and the three after it in `crates/maps/tests/imports/drops.rs`. The brute force of `optima.rs` knows the rule too.

**Cost.** Up to a third more edges at a reach of 30 m, and no more time. [Optima with a reach fall](../import-optima.md#drops-that-serve-their-neighbours). A site that has no drop of its own is still left out, though another's may pass it.

**Tried.** Cutting the drop at each rim would let a plan lay a part of it and stop in a field. Joining that one leaf to every vertex, whenever the richest tip lay on an island, gave real towns half as many edges again.
