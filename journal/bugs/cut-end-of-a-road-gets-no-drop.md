# The end of a road that an area had cut got no drop, half of the time

Class 1. Fixed.

**Seen.** As an area moved by 20 steps of 1 mm, a site near the cut was left out 11 times.

**Cause.** The cut end was rounded to a centimetre, and so fell inside the area by chance.

**Fix.** A line is in an area only if the area lies 2 cm deep on both its sides, and a cut end is drawn back by 11 cm.

**Test.** `the_cut_end_of_a_road_gets_drops_however_it_is_rounded` in `crates/maps/tests/imports/drops.rs`.

**Cost.** A drop may shave 2 cm off a corner.
