# Some protected plans still dig when they are given back

Class 1. Open. Found by an outside test of the fixes.

**Seen.** Six of that test's maps dig again or turn `exposed`, once for 3,783 on a plan of 8,813. Three of them cost nothing before [the fix of built rings](a-built-ring-digs-at-its-exchange.md). That fix was kept, since without it 15 of 120 real cuts dig.

**Cause.** It was not traced. Two small cases each have two exchanges that are buildings. The trenches are found anew on a map with more lines, so nothing makes a built ring keep the rule by construction.

**Fix.** None has been built.

**Test.** `a_built_ring_whose_drop_passes_the_end_of_a_road_digs_nothing` and `a_built_ring_between_two_exchanges_that_are_buildings_digs_nothing`, in `maps`, are expected to fail.

**Cost.** None.
