# `check` refused a rounded answer with parallel edges

Class 5. Fixed. Found by the outside test of rules.

**Seen.** With a longest route and `--round 0`, the solver's own answer was "not optimal for the rounded costs".

**Cause.** `rounded.tree` had only ends. The checker took the cheapest edge of each pair, which may break the limit, and refused a pair that a ring had twice.

**Fix.** With a longest route, an edge of `rounded.tree` that has a parallel one has its cost too. With rings, a pair that is listed again is the next cheapest.

**Cost.** Such an entry has three numbers. All others have two, as before.

**Test.** `a_rounded_tree_names_the_dearer_of_parallel_edges_and_may_have_both` in the end-to-end `gate.rs`.
