# A built protected cable is joined to a road that it crosses, and digs again

Class 1. Open. Found by an outside test of the fixes.

**Seen.** Two roads cross with no junction. Given back, a plan of 442 digs for 161, and one of 33,242 for 10,292.

**Cause.** The cable meets the other road there, so a bridge loses its exemption. It seems that `keep_bridges` has no edge in doubt at such a joint.

**Fix.** None has been built.

**Test.** `a_built_ring_is_not_joined_to_a_road_that_it_crosses` in `maps` is expected to fail.

**Cost.** None.
