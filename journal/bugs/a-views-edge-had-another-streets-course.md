# In Python's tree of a view, an edge had one street's length and another's course

Class 1. Fixed.

**Seen.** By the outside test of the clients' fixes, with random graphs and views. Where two one-way streets join the same corners, the edge had the shorter's `length` and the longer's `geometry`.
It found three faults of studies too. With `revenue_factor`, a plan of one site could be the wrong site. A view that hides one way of a street raised `KeyError`, and so did a variant that skips every site.

**Cause.** The chosen edge's attributes were laid over the other's. The lone site was chosen by the revenues before the factor. An edge was taken to show from both ends, and a plan to have sites.

**Fix.** The attributes are replaced (`instance.py`), the factor is applied (`bundles.py`), and neither of the last two is assumed.

**Test.** The second to the fifth of `tests/test_python_trees.py`.

**Cost.** None.
