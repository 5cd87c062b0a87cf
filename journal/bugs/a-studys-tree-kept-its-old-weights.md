# A variant's tree in Python had the old weights of the edges that were repriced

Class 1. Fixed.

**Seen.** After `what_if(tariffs={("a", "c"): 1})`, the plan had spent 1, and its `tree` weighed 9. With a price of `1 / 3` in a graph of integers, the variant failed with "cost overflow", and advised a flag that a `Study` lacks.

**Cause.** The tree was cut from the original graph. Whether to round was decided by that graph too.

**Fix.** The tree gets the new prices. A change with a float in it is solved with `round="auto"`, as a graph with one is.

**Test.** `test_a_repriced_edge_has_its_new_weight_in_the_tree_and_that_may_be_any_float`, in `tests/test_python_planning.py`.

**Cost.** None.
