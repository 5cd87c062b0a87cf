# After a very dear start, every command on the job failed

Class 5. Fixed.

**Seen.** A start used an edge of 1e300. The client stored that cost as `seen`, and every later read got 400.

**Cause.** The peer refused a `seen` that does not fit the search's units, though it had shown that cost itself.

**Fix.** Such a `seen` is above every tree of the search (`peer/src/http/jobs.rs`). The exact comparison with the answer still follows.

**Test.** `a_client_that_has_seen_a_start_too_dear_to_count_is_still_answered` in `cli/tests/end_to_end/numbers.rs`.

**Cost.** None.
