# An exchange that a variant put on an island did not have the island's roads

Class 1. Fixed.

**Seen.** The variant was optimal at 530, with a drop of 410 m to the mainland. Imported afresh, the same cost 240.

**Cause.** A variant rebuilds its streets from the instance's edges, and an island has none.

**Fix.** The recipe holds the roads of the islands (`roads/spare.rs`), also of those that a variant makes. Islands are found anew after each change.

**Test.** `an_island_is_still_there_for_an_exchange_that_is_put_on_it` in `crates/maps/tests/imports/variants.rs`, and the chains.

**Cost.** A file grows by the courses and attributes of its islands. That is 0.1% for Lauf and 0.3% for Andorra. One that was imported before this must be imported again before its tariffs, sites or reach are changed.

**Tried.** Writing the islands as edges would need no new format. But they would cross the slow links as edges, and a plan with a reach could lie on one.
