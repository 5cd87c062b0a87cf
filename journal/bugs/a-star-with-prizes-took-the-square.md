# A star with prizes and no root took the square of its size

Class 5. Fixed.

**Seen.** By the outside test of limits. With 100,000 tips it had a bound of 0 after 20 s.

**Cause.** In the dual ascent each site passed all the middle's arcs: once to learn that its cut was too large for now, and again to learn that the root reached it.

**Fix.** A junction of over 1,000 arcs is put off by their number alone. Once the root reaches it, it ends a turn as the root does.

**Test.** `a_large_star_with_prizes_and_no_root_is_proved`.

**Cost.** None for a map with no such junction.
