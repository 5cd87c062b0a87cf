# `check` passed a false gap

Class 1. Fixed.

**Seen.** A false `gap` passed with its certificate, and so did an `infeasible` answer with edges. Found by the outside test of the operator's tools.

**Cause.** Those fields were not read.

**Fix.** `check` holds `gap`, `rounded` and the cost of `start` against the rest. An `instance` that is another file's hash is named, and not rejected, since other line endings are enough for that.

**Test.** `the_check_takes_no_figure_of_an_answer_on_trust` in `crates/cli/tests/end_to_end/solve.rs`.

**Cost.** None.
