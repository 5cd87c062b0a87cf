# `compare` left out every answer after a line that was none

Class 1. Fixed.

**Seen.** The outputs of several `what-if --solve --json` in one file gave a table of the first alone. A batch's file that was cut short gave a shorter table, with exit code 0.

**Cause.** It read answers for as long as it could. `what-if` prints the difference after each.

**Fix.** Other objects are passed over, and a table of a file that is not whole JSON fails.

**Test.** `a_table_has_every_answer_of_a_file_or_fails`, in `crates/cli/tests/end_to_end/what_if.rs`.

**Cost.** None.
