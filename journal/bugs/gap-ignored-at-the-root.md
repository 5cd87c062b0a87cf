# A fleet's job ignored its gap for the whole of presolve

Class 5. Fixed.

**Seen.** With `gap=0.05` a job showed a gap of 0.02, and still ran 12 s later.

**Cause.** The gap was tested only once there was a search.

**Fix.** `Job::stop_at_limits` goes by the verdict's best tree and its checked bound too.

**Test.** `a_bound_of_presolve_that_is_too_high_is_not_shown_and_stops_no_job` in `cli/tests/end_to_end/receipts.rs` stops a presolve at its gap through that code.

**Cost.** None.
