# A region's curve ended long after its time limit

Class 4. Fixed. Found by the outside test of extremes.

**Seen.** With 240,000 premises on two cores, `curve --time-limit 5` ended after 51 s with no point, and Ctrl-C did not stop it.

**Cause.** Its quick tree was an empty start that was mended, which grows faster than the map and looks for no stop. It was made twice.

**Fix.** It is the solver's first tree, which takes a few passes over the graph, and it is kept. The same run ends after 12 s on busy cores, with two points and a plan. What is left over the limit grows with the map: reading it, one solve for each thread, and drawing the plan.

**Cost.** The first prices differ a little. On four towns the curves took as long as before, and ended within 0.12% of their bounds.

**Test.** None of its own, since it is a matter of speed. `a_coverage_that_can_be_met_has_a_plan_whichever_solves_were_lost` holds the new tree to its job.
