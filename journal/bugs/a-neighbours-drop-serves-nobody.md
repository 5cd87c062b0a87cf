# With a reach, one site's new drop does not serve its neighbours

Class 5. Open.

**Seen.** Two sites lie 200 m and 300 m from the road. The drop of the further passes 10 m from the nearer, which still gets its own: 610 in place of 400. The answer says that such a drop serves nobody else. This is what is left of `reach-ignores-drops-and-links`.

**Cause.** Such a drop is one edge to a leaf, so nothing else can hang from it.

**Fix.** None yet. Cutting the drop at each rim would let a plan lay a part of it and stop in a field. A vertex at its tip, joined for nothing to each site in reach, would be exact with an exchange. Without one, that vertex alone would pass for a plan with no cable. Neither was built.

**Test.** `the_drop_of_a_site_serves_the_sites_within_its_reach` in `crates/maps/tests/imports/drops.rs`.

**Cost.** Plans with a reach may be dearer than they need be, where several sites lie together out of reach of any road.
