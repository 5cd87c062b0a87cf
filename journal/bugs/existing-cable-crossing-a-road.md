# Existing cable could not be linked where it crossed a road, or ran beside one

Class 1. Fixed.

**Seen.** A cable crossed both arms of a U of roads, and the plan went round the U: 3,020 in place of 620.

**Cause.** Links were tried only from ends and junctions, each to its one nearest line. A straight cable with both ends on roads was taken to lie on one.

**Fix.** Two lines come nearest at a crossing or at a vertex of one of them. `roads/links.rs` links all of those, each to every line within 10 m.

**Test.** `existing_cable_is_linked_wherever_it_comes_near_a_road` in `crates/maps/tests/imports/drops.rs`. `one_more_existing_cable_never_raises_the_optimum` in `crates/maps/tests/imports/properties.rs`.

**Cost.** Aachen's existing cable gets 4,000 links, each with a finding, and its instance 9% more edges.
