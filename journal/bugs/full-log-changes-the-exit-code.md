# Commands exited with 101 if standard error could not be written

Class 5. Fixed.

**Seen.** With standard error on a full disk, `check` of a wrong answer exited with 101 and not 1, and `solve` of a missing file with 101 and not 2.

**Cause.** `eprintln!` panics on a failed write, and was used in over thirty places.

**Fix.** The commands and the lab define their own `eprintln!`, which drops the line instead. So a new use is safe too.

**Test.** end to end, `machine`: `a_full_log_does_not_change_the_exit_code`.

**Cost.** None.
