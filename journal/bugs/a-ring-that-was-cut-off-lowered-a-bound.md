# A ring of streets that a branch had cut off lowered a checked bound

Class 5. Fixed. Found by the fuzzer of odd files, in one of 4,220.

**Seen.** On 216 vertices with 54 groups and costs of up to 10^14, with seven techniques switched off: "presolve, piece 0: the bound is 0, short of 577749659650207694".
The piece was done again without the cut LP, and the right optimum was proved.

**Wrong guesses.** We blamed an overflow near 2^59, and a witness that 3f7a4256 no longer made twice. The size of the costs played no part, and it could strike any map with sites.

**Cause.** A layer of a witness leaves out the points along a street, and the checker looks past them to the street's end. Branching on one vertex had cut a triangle of streets off from the root.
Its junctions had become points, so it had no end, and the checker took the points that were left out for junctions with no potential. It charged their arcs the whole climb, and its bound fell short of the solver's.
We found it by printing both bounds for each dual, and then the tolls that the checker had to lower.

**Fix.** No path from the root reaches such a ring, so its arcs are charged nothing. The other ways in which a point can stop being one leave a dead end, whose arcs were already closed.

**Test.** `a_ring_that_is_cut_off_climbs_nothing` in `proof/search/streets.rs`, and the graph itself in `tests/test_rejections.py`.
