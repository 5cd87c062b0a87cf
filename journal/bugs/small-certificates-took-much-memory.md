# Small certificates of rings and exchanges took much memory

Class 4. Fixed.

**Seen.** In the outside test of proofs `check` took 860 MB for 89 KB of a ring's rows, and 500 MB for 5 KB that named 300 exchanges. A manifest of 2 KB made it print 100 million digits.

**Cause.** All of a node's rows were written out at once. Each root in a code gets a copy of the graph, and paid only for a pass. A manifest's decimals were not bounded.

**Fix.** Rows are priced one at a time, and a half's terms are gathered as they grow. Beyond four copies and a million edges, a node's record pays a byte for every 64 edges, and the writer pads it. The limit of 400 decimals holds for a manifest.

**Cost.** A certificate from 0.6 has no such padding. Its node's record holds the proof for those copies, which would have to take under a byte for 64 of their vertices and edges to be refused.

**Test.** `crates/proof/tests/bombs.rs`, and `the_checker_bounds_a_manifests_decimals` in `crates/maps/tests/imports/pieces.rs`.
