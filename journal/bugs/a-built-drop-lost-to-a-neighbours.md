# A building's built drop was cut short, or passed over

Class 1. Fixed.

**Seen.** A house had a drop of 11 m in the quarter that built it, and a neighbour's of 20 m in the next. With a reach its drop was cut short at the rim. Found by the second outside test of plans' figures.

**Cause.** A built drop was a site's own only if it ended exactly on the wall. Rounded to centimetres, one that meets a slanting wall often does not.

**Fix.** It must touch the wall, by the import's own measure.

**Test.** `a_built_drop_to_a_slanting_wall_stays_whole` in `crates/maps/tests/imports/laws/drops.rs`.

**Cost.** None.
