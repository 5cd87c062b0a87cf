# Python's `verify=True` ran without the checker

Class 5. Fixed.

**Seen.** With `GRIDWISE_NO_VERIFY=1`, or that flag in a config, the tree was `optimal` on the solver's word, and did not say so.

**Cause.** The program inherited the caller's environment. A gap, a time limit and a config's `round` came in the same way, though none reaches a fleet.

**Fix.** The package hides those variables and the config from the program, and an unverified tree has `assurance` in its `graph`.

**Test.** `test_no_variable_and_no_config_changes_what_a_call_asks_for` in `tests/test_python_planning.py`.

**Cost.** A config's `threads` or `save-dir` must be given by their own variables.
