# A plan that costs nothing may be left unproved

Class 5. Fixed.

**Seen.** By the outside test of the fixes to growth. A `solve`, or a solve of a `curve`, whose time limit comes during presolve says `time_limit`, with a cost of 0 and a lower bound of 0.

**Cause.** The status comes from the search, which has not ended. It does not look at the two numbers.

**Fix.** No plan costs less than nothing, so both commands call it `optimal`, unless a certificate is asked for: that still needs the search. A fleet's job keeps the verdict that its peers have stored.

**Test.** `a_plan_that_costs_nothing_is_optimal_at_any_time_limit` in `crates/cli/tests/end_to_end/growth.rs`.
