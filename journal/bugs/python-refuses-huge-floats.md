# Python refuses huge floats on a fleet, for a certificate and in a study

Class 5. Open. Found by the outside test of clients.

**Seen.** Weights of 1e27 are refused, though a graph of floats is otherwise rounded until it fits.

**Cause.** Rounding drops only decimals, and such a cost does not fit as a whole number.

**What is mended.** `solve` on the caller's machine tries again in a larger unit, and converts the tree's figures and the progress back (`scaled.py`).

**What is left.** The rest needs units above 1, in answers and certificates too. The page, `Fleet.progress`, a certificate and a study's files would otherwise show costs in another unit, where there is now a clear refusal.

**Test.** `test_huge_floats_are_rounded` and `test_a_huge_factor_changes_no_tree` in `tests/test_callers.py`. `test_huge_floats_get_a_certificate` is an expected failure.
