# A curve misread its flags

Class 5. Fixed.

**Seen.** `curve --local` failed for want of a credential if `GRIDWISE_PEER` was set. Several targets made plain files beside a pipe. Python's `curve(phases=[...])` was refused. Found by the outside test of clients.

**Cause.** `--peer` always required `--client`. Every path was labelled, whatever was there. A list repeated a flag that is given once.

**Fix.** The credential is needed only where the fleet is used. A stream is refused for several targets. The list is joined.

**Test.** `test_a_local_curve_needs_no_credential` and `test_several_targets_make_no_files_beside_a_pipe` and `test_pythons_curve_takes_a_list_of_phases` in `tests/test_callers.py`.

**Cost.** None.
