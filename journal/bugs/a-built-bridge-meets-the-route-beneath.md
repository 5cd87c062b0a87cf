# Between towns, a built bridge meets the route beneath it

Class 1. Open. Found by an outside test of the fixes.

**Seen.** Two quarters cost 10 and 10, where all at once is optimal at 120. The two lines have a vertex in common.

**Cause.** A plan between towns does not keep the level of its routes.

**Fix.** None has been built. Its cables could have their level, as those along roads do.

**Test.** `a_built_bridge_meets_no_route_beneath_it` in `maps` is expected to fail.

**Cost.** None.
