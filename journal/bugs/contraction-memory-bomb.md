# A small certificate made `check` take gigabytes

Class 4. Fixed.

**Seen.** Certificates of 25 and 50 kB took 132 and 482 MiB. The step `Add` that built their hub has gone since, but a file can bring its own.

**Cause.** A vertex that outgrows its room moves to the end of the checker's array of links, and no room was ever freed. Each contraction can move a whole hub.

**Fix.** The array is compacted once it is far larger than the graph (`proof/src/graph.rs`).

**Test.** `a_hub_that_moves_from_vertex_to_vertex_…` there.

**Cost.** None that shows. The time of such steps is [not in proportion](checking-takes-length-times-size.md).
