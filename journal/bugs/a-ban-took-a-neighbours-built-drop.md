# A banned drop took a neighbour's built one

Class 1. Fixed.

**Seen.** In a later quarter of a real town, to ban a drop by its line also took a neighbour's built drop, which was then dug again. Found by the second outside test of plans' figures.

**Cause.** A ban took all that lay on its line for a metre, and spared only a neighbour's new drops. Two drops from one spot at a sharp angle lie so.

**Fix.** The line of a whole drop spares a built one that turns off it.

**Test.** `a_banned_drop_leaves_a_neighbours_built_one` in `crates/maps/tests/imports/laws/drops.rs`.

**Cost.** None.
