# A built ring was cut at a hairpin, and dug again

Class 1. Fixed. Found by the outside test of bids.

**Seen.** A ring through a hairpin whose legs were 8 m apart was given back as existing cable, and the next plan dug 7.1 km round. Liechtenstein's backbone was dug again for 1.4 million.

**Cause.** A duct gave way to any duct within 10 m, its own other leg too, while the roads beneath had not been compared at all. So the two imports judged one ring differently.

**Fix.** [Both now judge alike](../trenches.md). Cable that an earlier plan dug, or that is drawn on a road, has the road's width. Two legs of one street follow one another on a route, unless a protected site lies between them.

**Test.** `a_ring_through_a_hairpin_costs_nothing_once_it_is_built`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** None.
