# With the default flags, a revoked user downloaded every job from a peer that was cut off

Class 3. Fixed.

**Seen.** 17 s into a cut, and after `user revoke` had succeeded, the list, the file and the answer all got 200. They would have for a day.

**Cause.** `--stale-revocations` was 24 h by default, so that a site which had lost its uplink kept its results.

**Fix.** The default is 0, so an operator chooses that risk. The list, and all of a job that is not final, need a quorum whatever the flag says.

**Test.** `a_site_that_is_cut_off_serves_reads_for_as_long_as_its_operator_allows` in `crates/cli/tests/end_to_end/keys.rs`.

**Cost.** A named user gets no final answer from a site that has been cut off for 7 s, unless the operator has set the flag.
