# On a fleet, a fine mesh could panic in every round and never end

Class 4. Fixed.

**Seen.** On [42 machines](../runs/eight-core-machines.md), one seed's `drops-demanding` had no useful bound after 60 s, three times, with 941 panics in the logs. `solve` did not panic on it.

**Cause.** A task of flows names junctions by their numbers, and a helper worked the junctions out for itself. [Sweeps](../sweeps.md) make junctions of the points along a street, so the two numberings parted.
It took a mesh with such a point, and a fleet. Each of the two changes had been tried without the other.

**Fix.** The junctions travel with the graph.

**Test.** `a_helper_numbers_the_junctions_as_the_planner_does_also_once_it_sweeps`, in `steiner/src/lp/cut_lp/abroad.rs`.

**Cost.** A byte for each vertex, once.
