# No test would have seen a change in ties or fragments between releases

Class 1. Fixed.

**Seen.** Not in today's code. Two releases search one plan together, so a new way to break ties below the root could lose every optimum, and a change in fragments would spoil their common proof.

**Cause.** The recorded formats covered plans, solutions and codes alone.

**Fix.** Two tests. Under each bound, on a graph full of ties, both children of each vertex must still yield an optimum. And five certificates of 0.2, one for each bound, must pass.

**Test.** `no_search_breaks_a_tie_below_the_root` in `steiner/src/formats.rs`, and `proof/tests/recorded.rs`.

**Cost.** 18 kB of recorded proofs.
