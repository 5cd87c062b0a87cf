# A country had no tree at its time limit, and then took minutes to end

Class 5. Fixed.

**Seen.** `solve --time-limit 45` of ten million premises left no tree. A million on three cores show the same:

| `--time-limit` | Before | After |
|---|---|---|
| Before the first tree: 5 s, and 8 s on busier cores | No tree. It ended 10 s late, in 2.4 GB | A plan. It ended 0.7 s late |
| After it: 10 s | A tree. It ended 14 s late | |

**Cause.** There were two. A country's first plan takes about 4 s a million, and nothing was shown before it, though reading the file had built a plan to set the tolls by.
And a map's answer is printed with its bill, for which the whole plan was drawn after the limit. With no tree that was done in one piece, in 2.3 GB a million, for a bill that was then not printed.

**Fix.** A run that stops with no tree shows that simplest plan, or with a longest route the shortest routes. The search is not given it, since a planner of areas would begin from it.
A large map that is stopped shows no bill unless one was asked for, and says so. If the limit comes before the file has been read, that is said too.

**Test.** `a_map_that_has_been_read_has_a_plan_at_any_time_limit`, in `cli/tests/end_to_end/pieces.rs`, and `a_map_that_has_been_read_has_a_plan_with_no_search`, in `maps/tests/imports/pieces.rs`.

**Cost.** That plan is poor: 12% above the first that the search finds. Printing JSON is not foreseen: ten million premises with `--json` ended 8 s after a limit of 60, on three crowded cores. A job on a fleet still has no tree until its planner has made one.
