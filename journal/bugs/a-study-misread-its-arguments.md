# A `Study` misread some arguments

Class 1. Fixed. Found by the outside test of clients and connectors.

**Seen.** `sites={node: True}` gave it a revenue of 1. `ban=("12", "34")` banned 1-2 and 3-4. Another study's `variant 1` got the bill of this one's. Phases as an array were refused.

**Cause.** A bool is a number, a string is a sequence, and plans were looked up by name.

**Fix.** The first three raise `ValueError`. Phases may be any iterable.

**Test.** `test_a_study_does_not_misread_a_change` and `test_a_study_writes_only_its_own_plans` in `tests/test_as_typed.py`.

**Cost.** None.
