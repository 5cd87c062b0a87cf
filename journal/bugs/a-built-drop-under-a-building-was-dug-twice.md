# A built part of a drop was dug twice if it began under a building

Class 1. Fixed. Found by the outside test of [the fix for half-built drops](half-an-exchanges-drop-is-dug-twice.md).

**Seen.** An exchange's drop runs under another site's outline, and comes within reach of a third site there. With the part from there to the road built, the rest cost 24,500, and not 15,500.

**Cause.** A part that begins at another site passed for that site's own drop, also in the middle of a building.

**Fix.** It must leave the building at once, as a building's own drop does (`roads/halves.rs`).

**Test.** `a_built_part_of_a_drop_may_begin_under_a_building` in `crates/maps/tests/imports/progress.rs`.

**Cost.** None.
