# Python refused huge floats

Class 5. Fixed. Found by the outside test of clients.

**Seen.** Weights of 1e27 were refused, though a graph of floats is otherwise rounded until it fits. 0.4 refused them too.

**Cause.** Rounding drops only decimals, and such a cost does not fit as a whole number.

**Fix.** `solve`, `submit` and `Study` try again in a larger unit, on a fleet and for a certificate too (`scaled.py`). Trees, every `Progress`, a study's plans and the points of its curves are converted back, and its changes and budgets are converted on their way in.
The job's name and a remark in its file state that unit, for the page and for whoever reads a certificate. A study's folder and plot have it in their names, and each other file comes with a warning.
The unit is that of the middle amount, or else of the greatest. That of the greatest alone left a curve beside a penalty of 1e300 no digits.
[A variant that outgrows its study's unit](a-variant-cannot-outgrow-the-unit-of-its-study.md) is still refused.

**Test.** In `tests/test_callers.py`: `test_huge_floats_are_rounded`, `test_a_huge_factor_changes_no_tree`, `test_huge_floats_get_a_certificate`, `test_a_fleet_solves_huge_floats`, `test_a_study_takes_huge_floats` and `test_a_study_on_a_fleet_takes_one_huge_edge`.

**Cost.** Such a graph is sent up to three times.
