# Roads across a river hid the one that a site could reach

Class 1. Fixed.

**Seen.** A farm 150 m from a road was left out, since 60 nearer stretches lay across a river that may not be crossed.

**Cause.** The 60 nearest pieces were taken before the barred ones were left out, and each piece offered only its nearest spot.

**Fix.** `roads/drops.rs` goes through every segment, nearest first, and counts only what is allowed. Where a foot is barred, the shadows of the obstacles give the nearest spot in sight. The limit of 60 is gone.

**Test.** `no_number_of_barred_roads_hides_one_that_is_allowed` and `a_drop_passes_a_pond_that_hides_the_nearest_spot` in `crates/maps/tests/imports/drops.rs`.

**Cost.** A site that is shut in looks at every segment within its longest drop, which takes 0.2 s in a dense town.

**Tried.** At first a slanting drop was offered only if it was the site's shortest. Then one more cable could take it away, as a random map showed. That limit now holds only round barriers, whose ends may just be where the drawing stops.
