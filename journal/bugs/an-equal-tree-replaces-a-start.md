# A tree of the same cost replaces the start that a job has shown

Class 5. Open. Found by the outside test of [the fix of ties](peers-showed-different-optimal-trees.md).

**Seen.** A job's first answer had its start's edges. The start was optimal, and the last answer had 18 others, for the same cost. It needs no fault.

**Cause.** A start is stored with the file, and shown outside the ballot until the job has a tree that is no dearer. The search begins from the start's vertices, spanned afresh.

**Fix.** None has been built. To show the start on a tie would change the edges of jobs that 0.6 has stored. The search should instead offer the start's own edges, or the first answer show the spanned ones.

**Test.** `a_start_is_replaced_only_by_a_cheaper_tree`, end to end, is an expected failure.
