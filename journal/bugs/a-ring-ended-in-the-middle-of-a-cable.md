# A ring ended in the middle of a cable

Class 5. Fixed. Found by the outside test of bids.

**Seen.** A cable that closed a ring ended at a joint that no other row had, so a graph of `from` and `to` showed a spur.

**Cause.** The edge that closes a ring has a node of its own, so the vertex at its end seemed to have no branch. A ring that was closed by an edge with no length had two names for one place.

**Fix.** Such an edge is a branch at both ends, and its two ends have one name if it is not drawn.

**Test.** `no_spade_darkens_a_site_that_a_plan_calls_protected`, in `crates/maps/tests/imports/shared_trenches.rs`, looks for loose ends.

**Cost.** A few more rows of cables.
