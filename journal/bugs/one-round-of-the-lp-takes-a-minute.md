# On a cover of 50,000 terminals one round of the cut LP keeps all other methods waiting

Class 5. Open.

**Seen.** On one thread the cost and the bound stood still from 16 s to 50 s, and again from 56 s until the limit at 110 s. An earlier run stayed at 19 nodes for a minute.

**Cause.** It is not a dive, as was thought. Half of the time goes into the LP's search for cuts, which sends a flow to each terminal, and a third into its iterations.
A round cannot be paused, so a turn that was forecast at under a billion units of work took 21 billion. The cover bound, which was making nodes, waited.

**Fix.** None. It costs only time: the round heeds a stop, and an easy job at the same peer was proved at once. A round that is cut short has too few cuts, which changes the solver's speed on every map, and would have to be measured there.

**Test.** `a_turn_with_no_budget_takes_a_few_passes_over_a_cover`, in `steiner/src/branch/cuts/mod.rs`. It is expected to fail.

**Cost.** None.
