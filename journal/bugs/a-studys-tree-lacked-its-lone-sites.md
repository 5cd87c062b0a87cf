# A study's tree lacked the served sites that have no edge

Class 1. Fixed.

**Seen.** By the outside test of clients. Where no prize paid, the tree had no node, not even the terminal.

**Cause.** `solve` and `Study` each built their own tree, and only the first added such sites.

**Fix.** One function builds both. A variant gives it its own terms for the sites.

**Test.** `test_a_studys_tree_has_the_sites_that_need_no_edge`, in `tests/test_python_trees.py`.

**Cost.** None.
