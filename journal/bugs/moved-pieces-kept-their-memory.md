# `check` kept a copy of the graph for each `Detach`

Class 4. Fixed.

**Seen.** By the outside test of certificates. A certificate of 32 KB took over 3 GiB.

**Cause.** The old piece kept the room of the edges that had moved.

**Fix.** It gives that up once it is most of its room (`Graph::shrink`).

**Test.** `a_graph_that_moves_from_piece_to_piece`.

**Cost.** None measured.
