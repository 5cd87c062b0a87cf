# A penalty with which the tolls just fit refused a map

Class 5. Fixed. Found by the outside test of the fixes to growth.

**Seen.** A map with one group and a best plan of 68 was refused for a dead end of 2^60 - 100. With 2^59 or 1e300 it was solved.

**Cause.** [Penalties were left out](a-penalty-overflowed-the-tolls.md) only if the tolls alone overflowed. Here they do so only with the plan.

**Fix.** The solver leaves them out wherever its simplest plan overflows. Just those files were refused, so no stored one gets another graph, as it would by any wider test that the checker could make alone.
The certificate's claim says which graph it is about, by its hash.

**Test.** `a_penalty_with_which_the_tolls_just_fit_is_left_out` and `no_size_of_a_penalty_refuses_a_map`.

**Cost.** None.
