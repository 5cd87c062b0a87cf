# A long ring took seven times the stated memory

Class 5. Fixed. Found by the outside test of extremes.

**Seen.** One road of 48,000 premises, of which one in fifty is protected, took 14,700 bytes an edge. The manual said 2,200 at most.

**Cause.** Each cut kept the list of its set's vertices. On a long ring a set has much of the map, and there are thousands.

**Fix.** A set is kept as runs of consecutive vertices from the moment that it is found, in drafts too. That road now takes 4,000 bytes an edge. Ordinary maps with rings or capacities take 2,500 to 3,300, and the manual now says so.

**Test.** rings: `a_set_comes_back_and_a_stretch_of_road_takes_two_entries`.

**Cost.** Plans of rings have format 4. A file that numbers its vertices at random gains little, and a certificate still lists each set.
