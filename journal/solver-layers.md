# A solver that calls itself, in layers

**Problem.** Ten pairs of `steiner`'s modules imported each other. Most were a type in the wrong place. But one cycle is real: regions, virtual edges and the LP's
search for trees each make a smaller graph and give it to the whole solver, which is made of them.

**Options.** One module for all that takes part in the cycle would have held half the crate. A global hook would hide the cycle from the test and from the reader.
So the way to start a solver is handed down as a function (`nested.rs`), in the `Part` that each method gets anyway. The checker does the same.

| Was | Is |
|---|---|
| `Part` was both a graph and the shared search of it | `part.rs` is the graph, below all methods. `branch/shared.rs` is the search |
| The dynamic programs imported the race, for their trait | `method.rs` |
| A `Piece` held its race, so reductions could end it | A reduction sees only the piece. `schedule::Scheduled` holds the rest |
| `reduce` held the reductions, their schedule, drafts and threads | `reduce/`, `schedule/` and `presolve/` |
| The choice of a task was spread over two modules | `schedule/choice.rs` |

The move, 8b1f3ce, also dropped restarts and exploring. On 232 files it took a shifted mean of 1.97 s, against 1.98 for 9f46713 in the same run, and proved as many.
