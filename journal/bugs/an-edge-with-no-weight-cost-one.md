# In Python, an edge with no weight cost 1

Class 1. Fixed.

Where other edges had a weight, that was a warning, and the `optimal` tree took the nearly free edge. NetworkX does the same, but a missing length is far likelier to be a mistake than a 1.
It is now a `ValueError` that names the first such edge and counts them. `weight=None` still makes all weigh 1.

Test: `test_nothing_is_assumed_or_left_out_without_a_word`.
