# `what-if` deleted the original's saved run while its answer was in no file

Class 2. Fixed.

**Seen.** `what-if --solve` first proves the original. If it then could not write the variant, or was stopped while it solved that, `--resume` began the original from nothing.

**Cause.** Each solve deleted its saves once it had handed over its answer. The original's goes only to memory.

**Fix.** A solve returns its spent saves, and the command discards them. `what-if` does so once the variant is proved and written.

**Test.** `the_originals_saved_run_stays_until_the_variant_is_proved`, in `crates/cli/tests/end_to_end/what_if.rs`.

**Cost.** A `what-if` that is stopped may leave two saved runs. The original goes on from its last save, as after a crash.
