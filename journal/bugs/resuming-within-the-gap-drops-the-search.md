# Resuming with a gap that was met dropped the saved search, and spoilt the certificate

Class 2. Fixed.

**Seen.** Twice in fuzzing, `check` said "piece 0 has no target" of a certificate that `solve --resume` had written.

**Cause.** A resumed run looked at its gap before it had opened the saved plan. It ended at once, and saved itself with no plan and no ledgers, but with the old plan's fragments. The next run presolved afresh, and took those fragments for its own.

**Fix.** `Lone::new` opens the plan first. The same fuzzing showed a proved run that was stopped before its certificate was whole, and exited with 0. It now exits with 3.

**Test.** `a_run_that_is_within_its_gap_at_once_keeps_its_plan_and_knows_whose_fragments_it_has` in `local/tests/all/challenge.rs`.

**Cost.** None.

**Tried.** The first guess was a challenger that wins before the saved plan has made a fragment. A test of that passed on the old code.
