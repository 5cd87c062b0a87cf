# `solve --resume` went back to a worse tree than the stopped run had printed

Class 2. Fixed.

**Seen.** A saved search was continued with a cheaper `--start`, and printed that tree. The next `--resume` printed the old one again.

**Cause.** Only presolve was given the start, and a run that has a plan does none. The start was put into the printed answer after the last save.

**Fix.** The start is offered to the run itself before it begins, so it is saved like any other tree.

**Test.** `a_start_that_is_given_to_a_continued_run_is_saved`, in `crates/cli/tests/end_to_end/saves.rs`.

**Cost.** None.
