# A starved test of the areas met an early bookmark

Class 5. Fixed. Found by CI, on a machine with six times as many threads at work as cores.

**Seen.** `a_successor_posts_the_first_round_under_the_same_names` failed once, with other names for seed 3.

**Cause.** From reading. A planner now writes a bookmark after 8 s even if its first rehearsal has not ended, and the test takes the first bookmark for the one that ends it. The miniature that tests use had that timer too.

**Fix.** The timer is one of the planner's limits, and a miniature has none. The test is unchanged.

**Test.** The same.

**Cost.** None.
