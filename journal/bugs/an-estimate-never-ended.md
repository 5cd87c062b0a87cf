# `estimate --seconds 1` had not ended after 250 s

Class 5. Fixed.

**Seen.** On a national backbone. On cc7-3p it took 92 s.

**Cause.** `--seconds` counted only between probes, and after presolve. Presolve, the heuristics and the two probes that it needs were given a stop that never came.

**Fix.** They all heed a `--time-limit`, as `solve` does. If it comes before a part has two whole probes, the command gives the best cost and the bound, no estimate, and exit code 3.
Half a probe is no sample of anything, so `nodes` and `seconds` are then null. The sample takes at most half of what presolve leaves of the limit: at first `--time-limit 10` all went to the heuristics.

**Test.** `an_estimate_ends_at_its_time_limit_in_presolve_or_in_a_probe` and `a_sample_that_would_outlast_the_time_limit_is_made_shorter`, in `cli/tests/end_to_end/planning.rs`.

**Cost.** None. Without the flag it takes as long as it did, and the README says so.

**Tried.** A default of ten times `--seconds`, and at least 20 s. That gave no estimate for files that had always got one, such as cc7-3p with `--seconds 1`.
