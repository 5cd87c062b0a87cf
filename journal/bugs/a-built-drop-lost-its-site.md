# A built drop lost its site

Class 5. Fixed. Found by the outside fuzzer of plans' figures, and first taken for its false alarm.

**Seen.** In the next quarter, a drop to a building ended at `#12` and not at its id. An exchange's drop that stopped within a customer's reach had that customer as its `site`. No cost was wrong.

**Cause.** A built drop that ends some centimetres from its wall serves by a free edge, which was taken for a reach. And a drop that stopped short went to the nearest site beyond it.

**Fix.** A site within 0.2 m of an end is at that end. A drop that leads from one site and stops short goes to the next only if it aims at that (`plan/ends.rs`).

**Test.** `a_built_drop_ends_at_the_building_whose_wall_it_touches` and `a_drop_that_stops_within_reach_keeps_its_site_once_it_is_built` in `crates/maps/tests/imports/laws/drops.rs`.

**Cost.** None.
