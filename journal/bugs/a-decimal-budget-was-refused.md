# A budget that Python had computed was refused

Class 5. Fixed. Found by the outside test of [the fix for `500.000`](a-budget-of-500-000-was-500.md). It was in no release.

**Seen.** `curve(budget=Decimal("120.50") * Decimal("0.5"))` raised `ValueError`, and so did such `phases`.

**Cause.** It was passed on as `60.250`, whose point may part thousands.

**Fix.** A `Decimal` is passed on without that last zero.

**Test.** `test_a_budget_may_be_any_decimal` in `tests/test_as_typed.py`.

**Cost.** None.
