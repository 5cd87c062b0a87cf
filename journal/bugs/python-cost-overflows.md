# Python reported a negative optimal cost for weights of int32

Class 1. Fixed.

**Seen.** Two edges of 1,500,000,000 were `optimal` at -1294967296. `float32` lost units, `Decimal` obeyed the caller's precision, and a mix of `Decimal` and `float` raised after the solve.

**Cause.** The tree's weights and prizes were added up in their own type.

**Fix.** `weights.total` widens NumPy's numbers to Python's, and adds decimals in an exact context of its own. Parallel edges are compared after widening too.

**Test.** `test_weights_and_prizes_are_added_up_without_loss` in `tests/test_python_planning.py`.

**Cost.** None.
