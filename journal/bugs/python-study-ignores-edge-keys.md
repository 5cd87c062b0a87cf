# In a study of a multigraph, a change to one parallel edge hit all, or the wrong one

Class 1. Fixed.

**Seen.** With edges of 10 and 12, a ban of the first gave 100, and forcing the second gave 10.

**Cause.** A route was cut down to its two ends, and the file had only the cheapest edge of each bundle.

**Fix.** A study's file has every edge. All but the cheapest lead through a vertex of their own, so that each has its own ends (`bundles.py`). OSMnx lists a street once for each direction, and the two count as one edge, or a ban of either would change nothing.

**Test.** `test_a_study_changes_just_one_of_several_parallel_edges` in `tests/test_python_planning.py`.

**Cost.** One vertex and two edges for each parallel edge, in a study only.
