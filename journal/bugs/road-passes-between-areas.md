# A road passed between two areas to avoid, and through a narrow one

Class 1. Fixed.

**Seen.** A road along the common border of two areas was used. So was one through an area 0.15 m wide.

**Cause.** A border counted as outside, for each area by itself. Cut ends within 0.2 m of each other were joined again.

**Fix.** A line is inside if both its sides are, in whichever areas. Each cut end is drawn back by 11 cm.

**Test.** `no_road_passes_a_narrow_area_or_between_two_that_touch` in `crates/maps/tests/imports/places.rs`.

**Cost.** None.
