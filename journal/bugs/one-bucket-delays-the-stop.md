# On a remote grid whose costs span many octaves, a worker took seconds to stop

Class 5. Fixed.

**Seen.** One search for shortest paths took 11 s on 250,000 vertices, and looks for no stop. `solve` did not wait for it, but on a peer it kept a thread from its next job.

**Cause.** `Frontier` sorts distances only to within 2%. Seen from a remote terminal the whole map is in one bucket, and each vertex came out again whenever it improved.

**Fix.** Once one bucket has given four for each vertex, the queue goes over to a heap until it is empty. The search is then one of the [single passes that nobody waits for](../stopping.md).

**Test.** `no_vertex_comes_out_often_though_the_whole_map_is_in_one_bucket` in `steiner/src/frontier.rs`.

**Cost.** A counter. The order is the same as before until the heap takes over.

**Tried.** Two other places were suspected of ignoring a stop. Reading a file is such a single pass: on half a million edges, `--time-limit 0` ends in 0.8 s, and `a_limit_ends_a_solve_that_is_still_reading_its_file` holds it to that.
`estimate` has no stop to ignore. Its `--seconds` begin after presolve, as its help says, and Ctrl-C ends it at once.
