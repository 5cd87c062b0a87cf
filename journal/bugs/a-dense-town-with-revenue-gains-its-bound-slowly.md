# A dense town with a reach and revenue gains its bound slowly

Class 4. Open. Found by the outside test of a quarter's maps on a fleet.

**Seen.** 6,000 real buildings with revenues, a reach of 50 m and no exchange were 39% open after 120 s, in a quarter on 30 peers. Alone on two busy threads the town is 38% open at 12 s, 34% at 21 and 3.4% at 88.
So nothing hangs. The 38% is the bound of its rooting, and stands until the LP has passed that, in about its fifteenth round.

**Cause.** The LP begins with no rows, and needs 50 rounds where other cities need 15. A round tests only a sample of the sites that have no row, and finds one more ring of cuts round each district.
Each takes a second, though the LP has only 250,000 entries, since its passes go over 1.3 to 2.1 million edges. Reading and rooting take 12 s before the first. Those passes have one thread, so idle peers do not help.

**Fix.** None has been built. These were tried as constants, on one thread. The gap is in millions of hundredths, of about 115.

| | Round 7 | Round 15 | Round 23 |
|---|---|---|---|
| As it is | 59 | 41 | 30 |
| Ten times the tests of sites with no row | 46 | 32 | 21 |
| Five times the sites along one chain, and a quarter of the steps, as well | 47 | 29 | 17 |
| Four times as many rich sites first | 56 | 38 | 26 |
| More nested cuts, larger pledges, or less rationing of wide cuts | 57 to 60 | 40 to 42 | 27 to 33 |

More tests save a quarter of the rounds, but each takes longer. Six other cities were level together, and one took half as long again, so it was left. A cure needs rounds that pass only over the junctions, or first rows from the rooting's own ascent.

**Test.** None. We have no invented town that shows it.

**Cost.** None.
