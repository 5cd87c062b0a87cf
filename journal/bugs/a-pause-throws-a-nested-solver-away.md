# A pause threw a nested solver away

Class 4. Fixed. Found by the outside test of clients' records.

**Seen.** Six jobs with opening costs on three peers of one thread never ended. Nor did a map that is solved by areas, beside eleven other jobs.

**Cause.** At each pause `exchanges` dropped its relaxation, and counted a round of prices when it began again. `areas` stopped the attempt in its planner's hand after a pause of a second, and dropped that solver.

**Fix.** A relaxation is granted no threads, and stays. A round is a change of prices. An interrupted attempt keeps its solver, which no other job's can evict, and goes on with the time that it had left.
Three more places had the same fault. The heuristics of `exchanges` and the root of a longest route were cut short at each pause, and now [wait in the background](../solvers-contract.md). A root of rings that fits no round between two pauses takes twice as long over the next.

**Test.** `short_turns_and_lives_add_up` in peer's `contract`, and exchanges' `a_relaxation_outlasts_pauses_and_a_successor_goes_on_with_its_search_and_its_proof`.

**Cost.** A paused job holds its nested solver's memory, as a plain one does.
