# On millions of edges `solve` ended more than a second after its time limit, and `estimate` 14 s after

Class 5. Fixed. [A signal](a-signal-ends-a-huge-run-late.md) can still take longer.

**Seen.** Seconds from the limit to the end of the process, for grids on two busy cores:

| Command | Edges | Terminals | Before | After |
|---|---|---|---|---|
| `solve` | 2 million | 5,000 | 0.4 to 1.0 | 0.1 to 0.4 |
| | 2 million | 300,000 | 0.7 to 2.4 | -0.3 to 0.5 |
| | 8 million | 5,000 | 0.7 to 2.5 | -0.5 to 1.0 |
| `estimate` | 2 million | 5,000 | 2.8 to 4.4 | 0.7 to 0.8 |
| | The same, with costs over 30 octaves | | 9.7 to 14.3 | 0.7 |

**Cause.** Much follows a stop. A worker's last tree is verified, the best is listed and printed, and the kernel frees every page before it reports the end. All that grows with the file, and began only at the limit.
The listing built the tree twice. `estimate` did not count the reading of its file, and waited for passes that [look for no stop](../stopping.md).

**Fix.** `solve` times one listing of its first tree, and watches its memory. If its end would not fit in the second, it stops that much ahead of the limit (`cli/src/stop.rs`). The tree is built once.
`estimate` shares that stop. It waits no longer than `solve` does, and then gives the best cost and bound that presolve has told it, if any.

**Test.** `only_a_run_that_is_slow_to_end_stops_ahead_of_its_limit`, in `cli/src/stop.rs`, and `an_estimate_does_not_wait_beyond_its_time_limit_for_its_file`, in `cli/tests/end_to_end/planning.rs`.

**Cost.** A run with a limit lists one more tree. One that holds over a gibibyte, or takes a tenth of a second for that, loses its last seconds of search: about two on 8 million edges. If its first tree would have come in those, it has none.
An estimate's `cost` is null if the limit came before any tree.
