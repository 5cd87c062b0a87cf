# A `Study` refuses huge floats

Class 5. Open. Found by the outside test of clients.

**Seen.** Weights of 1e27 are refused, though a graph of floats is otherwise rounded until it fits. 0.4 refused them too.

**Cause.** Rounding drops only decimals, and such a cost does not fit as a whole number.

**What is mended.** `solve` and `submit` try again in a larger unit, on a fleet and for a certificate too (`scaled.py`). The job's name and a remark in its file state that unit, for the page and for whoever reads a certificate.
Trees and every `Progress` are converted back.

**What is left.** A study's variants, tables, plots and curves are the command's work, and would each show another unit, where there is now a clear refusal. That needs units above 1 in the solver, the checker and the answer. It was not tried.

**Test.** In `tests/test_callers.py`: `test_huge_floats_are_rounded`, `test_a_huge_factor_changes_no_tree`, `test_huge_floats_get_a_certificate` and `test_a_fleet_solves_huge_floats`. `test_a_study_takes_huge_floats` is an expected failure.
