# `what-if` read a pipe twice

Class 5. Fixed. Found by the outside test of the fixes to plans.

**Seen.** `what-if <(zcat q.stp.gz) --force` at a place with a duct failed with "the Graph section is missing". 0.4 wrote the variant, and failed so only with `--solve`.

**Cause.** To [solve the original](forcing-with-no-plan-guesses-among-twins.md), it opened the file again.

**Fix.** What is no regular file is solved from the bytes that were read.

**Test.** `an_original_that_must_be_solved_may_come_through_a_pipe` in `crates/cli/tests/end_to_end/writing.rs`.

**Cost.** None.
