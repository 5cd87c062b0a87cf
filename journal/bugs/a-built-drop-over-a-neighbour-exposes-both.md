# A built drop that passes over a neighbour makes both sites `exposed`

Class 5. Open. Found on one of 1,400 real cuts that were [given back](a-built-ring-digs-at-its-exchange.md).

**Seen.** Two protected sites hang on a ring, and their drops meet it 5 cm apart. Given back, the plan costs nothing, but calls both `exposed`.

**Cause.** One drop touches the other site, so the two drops are joined there. They then count as streets that share a trench, and no longer as drops.

**Fix.** None has been built. A built drop could be joined only to the site that it names.

**Test.** `a_built_drop_that_passes_over_a_neighbour_exposes_neither` in `maps` is expected to fail.

**Cost.** None.
