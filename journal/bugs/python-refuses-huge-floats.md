# Python refuses huge floats

Class 5. Open.

**Seen.** Weights of 1e27 are refused, though a graph of floats is otherwise rounded until it fits. Found by the outside test of clients.

**Cause.** Rounding drops only decimals, and such a cost does not fit as a whole number.

**Fix.** None yet. It needs units above 1, in answers and certificates too.

**Test.** `test_huge_floats_are_rounded` in `tests/test_callers.py`, an expected failure.
