# One site with hundreds of drops kept presolve from ending

Class 4. Fixed.

**Seen.** By the outside test of the fixes to growth. In a town of 600 sites, one had drops to 300 dead ends. The bound was 0 after 20 s, in 0.4 too. With `--without clauses` it took 1 s.

**Cause.** Each fold of a dead end split off another copy of that site's clause, and the next compared all copies in pairs.

**Fix.** A dead end is not folded if its nested clauses have over 4,096 members in all.

**Test.** `a_town_with_a_site_that_has_very_many_drops_is_proved`.

**Cost.** Such dead ends are left to the other reductions.
