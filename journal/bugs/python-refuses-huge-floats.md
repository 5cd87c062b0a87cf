# Python refuses huge floats

Class 5. Open.

**Seen.** Weights of 1e27 are refused, though a graph of floats is otherwise rounded until it fits. Found by the outside test of clients.

**Cause.** Rounding drops only decimals, and such a cost does not fit as a whole number.

**Fix.** None yet. It needs units above 1, in answers and certificates too. To scale the weights in Python alone was weighed, and not built: the page, `Fleet.progress` and the certificate would then show costs in another unit, where there is now a clear refusal.

**Test.** `test_huge_floats_are_rounded` in `tests/test_callers.py`, an expected failure.
