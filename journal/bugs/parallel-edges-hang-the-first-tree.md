# Very many parallel edges kept a trivial file busy for two minutes

Class 4. Fixed.

**Seen.** Five vertices, with 300,000 parallel edges between two terminals, took 110 s under a limit of 1 s.

**Cause.** To find the hub, each of a terminal's links led to a scan of all the links of its other end.

**Fix.** Vertices now carry their roles from the file on, so `Hub::of` scans nothing twice.

**Test.** `very_many_parallel_edges_between_two_terminals` in `steiner/tests/leaves.rs`.

**Cost.** None.
