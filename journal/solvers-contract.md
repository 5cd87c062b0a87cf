# The solvers' contract, and what a checkpoint holds

**Problem.** The four solvers of 0.6 each filled in `search::Presolver` for themselves. Outside tests found that they threw work away at a pause, saved none at a stop, dropped it with a certificate, and reported a file with no plan as a machine's failure. No fault was needed for any of that.

**Decision.** The contract is six rules at the top of `crates/search/src/presolver.rs`. `Presolver` and `Ruled` have no default methods, and `crates/peer/tests/contract/` holds all the solvers to the rules, with a certificate and without. Three pieces are shared:

| Piece | Does |
|---|---|
| `search::DraftTimer` | A draft after 1, 2, 4 and 8 s of work in each life, and then every 10 s. One at a pause too, after 0.125 to 1 s of new work. A large draft waits 1 s for each 16 MB |
| `local::Nested` | A run inside a solver. It pauses in memory, and its save has its checkpoint and its certificate's fragments |
| `rules::Background` | Work on threads of its own. A pause holds it at its next look at the `Stop`, so a heuristic needs no code to pause |

## What a checkpoint holds

Work that speeds a solver up must keep these.

| Solver | Format | Holds | A stop or a kill loses |
|---|---|---|---|
| Plain | As before | The reduced graph, its LP and its proof | [One step](bugs/one-long-step-begins-again.md) |
| Areas | `areas 3` | The plan, the prices and the receipts. Each closed area's certificate. With no helpers, each open area's solver that has run for 0.5 s, by the hash of its subproblem, with the time that its attempt has had. The last two have 1 GiB in all | A rehearsal's moves, and each solver's step. With helpers, the attempts on the machines that stop |
| Longest route | Plan 2 | The root's LP, its counts, and the forests of a turn of annealing. For districts the pass's outset, and each district's last output, which has the rest of its work | A round of the LP, one rounding of it, or 3 million moves for each thread. A district's slice of 3 to 10 s, or with helpers 10 to 30 s |
| Rings | Plans 3 and 4 | The root's LP and its counts, or in the stage of trees the plain solver's draft | A round, and the windows under way |
| Exchanges | Plan 2 | The prices with their tangents, the counts, the guide, each relaxation under way as a `Nested`, and the nodes that presolve has bounded. It need not have a plan | The plain solver's step, and a turn of the heuristics. In the engine's search, the nodes under way |

An area whose certificate is missing stays open and keeps its bound. That one rule covers a bookmark of 0.6, one that is over its limit, and an area that two attempts closed between them.

## Options that lost

- **An order from the protocol that says "this pause is a stop".** A fleet's stop and a kill would still give no such notice, so a timer was needed anyway. A draft at every pause with enough new work needs no new message.
- **Areas' solvers in their tasks' outputs.** That would also survive a helper's death, but sends megabytes over the slow links at every attempt. A planner with no helpers can read its solvers where they run, and one with helpers does not take them along when it dies.
- **A limit on the time of an area's attempt.** It would change when borders are reviewed, which was tuned at ten million premises.
- **Areas' certificates as blocks beside the bookmark.** It would spare sending them again with each bookmark. It needs a store in `solve` too, and was not built. A bookmark with helpers waits 1 s for each 2 MB in place of that.
- **Shorter passes of districts, in place of a chain of tasks.** Each pass begins its LP's values and its age anew.
- **All of the search for candidates within presolve.** A fleet would lose its other machines. So presolve searches only while it has no plan, or while a relaxation takes over a second and no machine would help. It bounds as many nodes at once as it has threads.
- **The four solvers in the simulator.** They use threads and the clock, so a seed would not replay. The contract's test runs them under the real protocol of a lone peer.
- **No defaults in `search::Instance`.** A dozen toy problems would each gain six empty methods.

None of these was timed: each lost on what it would have to send or change.

## Figures

On a machine that other work shared, by the scripts of the outside tests.

| | 0.6 | Now |
|---|---|---|
| 600,000 premises with a certificate, in runs of 30 s on three threads | Gaps of 67, 25, 14 and 14% | 79, 25 and 0.0% |
| A hypercube with a candidate, in runs of 7 s | Nine end at one bound | Proved in five, and in four with no candidate |
| Six jobs with opening costs on three threads | None ends in 80 s | 53 s, and 60 s three at a time |
| 240,000 premises from three exchanges with a longest route, in runs of 40 s | A bound of 0, and the first plan | Gaps of 23 and 14% |
