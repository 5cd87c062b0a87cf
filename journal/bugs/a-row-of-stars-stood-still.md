# A row of large stars stood still

Class 4. Fixed.

**Seen.** By the outside test of the fixes to growth. Thirty stars of 2,000 prizes each had a bound of 0 after 30 s. Release 0.4 proves them in 3 s.

**Cause.** Since [the fix for one star](a-star-with-prizes-took-the-square.md), no site waited for another past a wide junction. So each passed the whole row, only to learn that its cut was too large for now.

**Fix.** A wide junction remembers the size at which the last cut paused beyond it, and puts its other sites off by that. The row takes 1 s.

**Test.** `a_row_of_large_stars_is_proved`.

**Cost.** None for a map with no such junction.
