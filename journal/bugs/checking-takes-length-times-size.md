# A certificate can take the checker its length times the graph's size

Class 5. Open.

**Seen.** A step of 16 bytes may ask for a pass over the whole graph, and one of five for a pass over a hub.

**Cause.** Honest proofs have that form. The checker makes every elimination itself, so a dual of a few bytes is worth a pass.

**Fix.** None yet. `check` runs only on the machine of whoever asks for it, and a signal stops it.

**Test.** `a_pass_over_a_large_graph_takes_more_bytes_than_one_over_a_small` in `proof/tests/bombs.rs`, which is expected to fail.

**Cost.** None.

**Tried.** Charging a pass by the graph's size would pad honest certificates by the same factor, and refuse those of 0.2, with which this release makes proofs together. It takes a new format, and so two releases.
