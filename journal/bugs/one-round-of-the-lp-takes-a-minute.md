# On a cover of 50,000 terminals one round of the cut LP kept all other methods waiting

Class 5. Fixed.

**Seen.** On one thread the cost and the bound stood still from 16 s to 50 s, and again from 56 s until the limit at 110 s. Nothing was saved meanwhile.

**Cause.** It is not a dive, as was thought. Half of the time goes into the LP's search for cuts, which sends a flow to each terminal, and a third into its iterations.
A round could not be paused, so a turn that was forecast at under a billion units of work took 21 billion.

**Fix.** Both can pause, once they have taken eight times their turn. The search keeps its cuts and the sinks that are left (`lp/visits.rs`), and the iterations keep their state, so they end where they would have.
A decision, or an arc that is ruled out, drops what was paused. No bound rests on any of it: that is recomputed from the rows, as before (rule 6).

The longest turn on such a cover is now 1.2 billion units. In 70 s the tree got better five more times, and there was a draft after every second turn.
The cover bound still gets few turns there, but by the scheduler's choice: it forecasts 10^18.

**Test.** `a_turn_with_no_budget_takes_a_few_passes_over_a_cover`, in `steiner/src/branch/cuts/mod.rs`. In `lp/tests.rs`, paused searches are held against every cut of small graphs,
paused steps against unbroken ones, and paused rounds against brute force.

**Cost.** A paused round holds its matrices until its next turn. Of 75 benchmark files, the 73 that were proved in 25 s took the same work as before, to the million units.
A dive, and the probes of one split, are still whole rounds.

**Tried.** On paper, a round that is cut short, and a pause at the end of every turn. Either would change the solver's speed on every map.
