# A wide reach was refused for repeated lines that were not there

Class 5. Fixed.

**Seen.** By the outside test of limits. 10,000 sites with `--reach 1000` were told to remove repeated lines.

**Cause.** An index has a limit on its work, which had one wording.

**Fix.** A search that is as wide as the reach says that the reach is too wide for the map.

**Test.** `a_reach_that_is_too_wide_for_its_map_is_named`.

**Cost.** The map is still refused.
