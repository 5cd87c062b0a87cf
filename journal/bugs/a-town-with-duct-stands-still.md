# A town with duct, a reach and no exchange stood still

Class 4. Fixed.

**Seen.** The outside tests of stalls and of finance. Aachen stayed at a gap of 8% from its 4th second to its 900th. Release 0.3 proved it in 51 s.

**Cause.** The LP's first cuts ran out of room before the one that pays the hanging hub's toll, and no step climbs that high. The scheduler multiplied its forecast by a lag of a thousand,
and gave the turns to dual ascent, which grew from a random terminal and so knew nothing of the sites.

**Fix.** The toll's cut is kept whatever room is left. A lag counts for 64 at most. Ascents grow from the hub. To judge without the tolls whether one must stand in for the shown bound [made another stall](a-wide-reach-waits-for-an-ascent.md).

**Test.** steiner: `the_cut_that_pays_the_roots_toll_is_kept_when_there_is_no_room`. The other two changes have no test of their own.
