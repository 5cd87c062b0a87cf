# Forbidding the road beyond a bridge joined the road before it to that bridge

Class 1. Fixed.

**Seen.** A street passes under a bridge, with a vertex there, and goes on as a track. With `track,never` the optimum fell from 1,000 to 200, by a cable that climbs onto the bridge.
`what-if` kept them apart, so 3 of some 6,000 random variants differed from a fresh import.

**Cause.** Two levels are left apart where both pass through a position. That was judged after the forbidden roads had gone, so the street seemed to end there. A bridge whose other half was forbidden seemed to come down there.

**Fix.** Forbidden roads count for that, and for nothing else (`Ways::forbidden`). No line comes down at such a crossing.
An area to avoid whose border ran within 11 cm of the crossing did the same, so a road that an area cuts counts as it was drawn.

**Test.** `forbidding_what_lies_beyond_a_crossing_does_not_join_a_bridge_to_the_road_beneath`, in `crates/maps/tests/imports/variants.rs`, and `an_area_that_begins_at_a_bridge_does_not_join_it_to_the_road_beneath` in `places.rs`.

**Cost.** Where two bridges and two roads of a layer end at one point, they are apart, with a finding, whatever the tariffs say. Forbidding one used to join the rest.
