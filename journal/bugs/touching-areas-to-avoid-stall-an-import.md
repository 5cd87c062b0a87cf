# Touching areas to avoid stalled an import

Class 4. Fixed.

With Lauf's buildings under `--avoid` too, its import took 218 s in place of 2. A house in a closed yard tried every road within a kilometre, and each try gathered every border in a box of that size.

[Drops that keep out of buildings](../drops-and-buildings.md#many-obstacles) has the fix. Test: `a_far_road_is_found_through_a_gap_in_the_areas_round_a_site`, for what the shortcut must not lose.
