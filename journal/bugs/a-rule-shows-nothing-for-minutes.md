# A protected city had no plan for minutes, and a region with capacities no bound

Class 4. Fixed. Found by the outside test of extremes, and by the design review.

**Seen.** 51,840 protected premises had no plan after two runs of 20 s. A region with opening costs had none if it was stopped once it was read. One with capacities showed a bound of 0 for 267 s.

**Cause.** `Ruled::simplest_solution` had a default of none. Each ear's search walked all the laid cable behind its bridge, and each doubtful chord the whole map. `exchanges` showed and saved nothing during a turn of its heuristics.

**Fix.** The default is gone. Rings fall back on every road, and candidates on the plain file's first tree and its gates. An ear's search has 2,000 laid vertices for free, and whole walks have a budget, so a small map's plans are as before. A turn runs [in the background](../solvers-contract.md).

**Test.** peer's `contract`: `a_file_that_has_been_read_has_a_plan_unless_it_has_capacities`, `a_protected_city_gets_a_plan_at_once_and_then_a_fair_one`.

**Cost.** A large map's first plan with rings may keep chords that its windows drop later.
