# A long road that wound evenly overflowed the stack of `import`

Class 4. Fixed.

**Seen.** By the outside test of limits. A zigzag of 100,000 points aborted it after 25 s.

**Cause.** The library's Douglas-Peucker recurses. Where the farthest point is always next to an end, it does so for each point, and scans the rest.

**Fix.** `roads/legs.rs` keeps a stack of its own, and after 100 splits within one another it splits in the middle half.

**Test.** `a_long_road_that_winds_evenly_is_imported`.

**Cost.** Such a line may keep other points than before, within 2 cm.

**Elsewhere.** The other functions of `maps` that call themselves were read. Those for XML, well-known text and binary, and coordinate systems each have a limit.
