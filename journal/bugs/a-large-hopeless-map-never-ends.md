# A map of over 1,000 sites whose capacities no plan keeps runs until its limit

Class 4. Open. Found by the outside test of [the fix that ends smaller ones](no-plan-passes-for-a-failure.md).

**Seen.** Two exchanges behind one junction have 1,100 sites, and room for 733 each. The job never ends. Release 0.6 failed in 0.1 s and named the excess, but failed in the same way on maps that have a plan.

**Cause.** Only a search shows that there is no plan, and a large map is left to the heuristics. A node has a copy of the map for each exchange that its code names, and this one would take over 700 levels.

**Fix.** None has been built. After 30 turns in vain a warning says how many premises the nearest forest has too many, and where. A cut at a vertex that several exchanges' sites must pass would prove this map at once, and needs a rule in the checker.

A smaller hopeless file whose costs add up to 2^60, as with a penalty, still fails with "cost overflow". Nothing shows that it has no dearer plan, and a fleet takes that for a machine's failure.

**Test.** `a_large_map_whose_capacities_no_plan_keeps_is_infeasible` in peer's `contract` is an expected failure.

**Cost.** None.
