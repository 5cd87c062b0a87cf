# A penalty with which the tolls just fit refuses a map

Class 5. Open.

**Seen.** By the outside test of the fixes to growth. A map with one group and a best plan of 68 is refused for a dead end of 2^60 - 100. With 2^59 or 1e300 it is solved.

**Cause.** [Penalties are left out](a-penalty-overflowed-the-tolls.md) only if the tolls alone overflow. Here they do so only with the plan.

**Fix.** None yet. The checker must choose the graph before it knows any plan, and a wider test would change the graph of some files that 0.4 has stored.
The solver could leave penalties out just where its simplest plan overflows, since those files are refused. The certificate would then have to say so. That was not tried.

**Test.** `a_penalty_with_which_the_tolls_just_fit_is_left_out`, an expected failure.
