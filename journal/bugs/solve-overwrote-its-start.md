# An output of solve overwrote its start

Class 2. Fixed.

**Seen.** `solve q4.stp --start plan.gpkg --gpkg plan.gpkg` replaced last quarter's plan by one with no cable. Found by the outside test of clients.

**Cause.** Only the instance was counted as an input.

**Fix.** The start is one too, as it is for `what-if`. So is the credential of `curve`.

**Test.** `test_solve_neither_overwrites_its_start_nor_succeeds_without_its_certificate` in `tests/test_callers.py`.

**Cost.** A plan can no longer be improved in place.
