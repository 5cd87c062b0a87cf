# Very many parallel edges kept a trivial file busy for two minutes

Class 4. Fixed.

**Seen.** Five vertices, with 300,000 parallel edges between two terminals, took 110 s under a limit of 1 s.

**Cause.** To find the hub, each of a terminal's links led to a scan of all the links of its other end.

**Fix.** Each vertex's toll is worked out once (`steiner/src/format/disguise.rs`), and so is whether a site relays (`heuristic/branches.rs`). That search had moved into the reading of the file, which `solve` does not wait for beyond its limit. So the run ended on time, with no tree, and the fault looked mended.

**Test.** `very_many_parallel_edges_between_two_terminals` in `steiner/tests/leaves.rs`, which the old code does not finish in an hour, and `parallel_edges_to_a_site_do_not_each_lead_to_a_look_at_its_other_edges` in `heuristic/branches.rs`, which counts.

**Cost.** None.
