# One finely drawn outline kept `import` busy for minutes

Class 5. Fixed.

**Seen.** By the outside test of limits. A works of 15,000 corners, inside a ring road of as many, had not ended after 20 s.

**Cause.** Each wall was held against each segment nearby.

**Fix.** An outline of over 64 walls has an index (`read/walls.rs`). The drops are the same.

**Test.** `a_finely_drawn_works_inside_a_ring_road_is_imported` and `an_index_of_the_walls_changes_no_answer`.

**Cost.** None for smaller ones.
