# Between towns, a straight route shares more trench once it is built

Class 1. Open. Found by an outside test of the fixes.

**Seen.** A ring of a straight route and one 25 m aside is optimal at 21. Given back, it digs for 100. It met 8 of 459 random maps.

**Cause.** It seems that the built line is taken as drawn, and so loses the allowance of a straight line between towns.

**Fix.** None has been built.

**Test.** `a_built_straight_route_shares_no_more_than_it_did` in `maps` is expected to fail.

**Cost.** None.
