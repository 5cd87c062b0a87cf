# A plan that costs nothing may be left unproved

Class 5. Open.

**Seen.** By the outside test of the fixes to growth. A `solve`, or a solve of a `curve`, whose time limit comes during presolve says `time_limit`, with a cost of 0 and a lower bound of 0.

**Cause.** The status comes from the search, which has not ended. It does not look at the two numbers.

**Fix.** None yet. An `optimal` answer promises a certificate, and such a run has none.

**Test.** `a_plan_that_costs_nothing_is_optimal_at_any_time_limit`, an expected failure.
