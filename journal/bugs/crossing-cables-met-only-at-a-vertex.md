# A cable that came to a road could not change to the cable along it

Class 1. Fixed.

**Seen.** One existing cable crossed a road, and another ran along that road. The plan dug from the crossing to the road's next vertex: 1,923, for 1,836.

**Cause.** Cables are linked to roads at crossings and at the vertices of either. The spot that one cable's link leads to is no vertex of the road, nor of the other cable.

**Fix.** That spot is linked to the other cables within 10 m too (`tie_in_neighbours` in `roads/links.rs`).

**Test.** `a_cable_that_comes_to_a_road_is_linked_to_another_that_runs_along_it`, in `crates/maps/tests/imports/drops.rs`.

**Cost.** A few more links, each with its finding.
