# An easy job waits about a second for each hard job submitted just before it

Class 5. Open.

**Seen.** On two threads, a file of three edges took 16 to 33 s behind 40 hard ones.

**Cause.** Queued presolves begin in the order of submission, and each keeps its thread for a second (`next_to_begin`).

**Fix.** None yet, and none has been tried. Shorten the first turn while many wait. Smallest first would let a stream of small jobs starve a large one.

**Test.** `an_easy_job_does_not_wait_for_a_fresh_batch`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
