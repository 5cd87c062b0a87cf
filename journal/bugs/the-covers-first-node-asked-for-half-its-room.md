# The cover bound's first node asked for half of the room that it takes

Class 4. Fixed. Found by running the README's test command on two cores.

**Seen.** A peer of 80M reached 81 to 83 MiB on a grid of 97,000 vertices and edges, in 29 of 30 runs. The same test had passed in CI.

**Cause.** The step asked for 250 bytes for each vertex and edge, and took 47 MiB, or about 500. Whether it was let in depended on how much of the program was in memory.
With 27 MiB of it, as in a release build, even the low estimate did not fit. With 18 it did.

**Fix.** It asks for 500.

**Test.** `the_first_node_of_the_cover_bound_is_not_let_past_the_memory` in `end_to_end/limits.rs`, unchanged.

**Cost.** Only that grid was measured. A graph of another shape that only just fits may now be left to a larger peer.
