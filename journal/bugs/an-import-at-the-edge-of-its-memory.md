# An import that a small peer used to serve was refused now and then

Class 4. Fixed.

**Seen.** Once imports ran [in a child process](plan-of-an-ordinary-file-outgrows-memory.md), `many_imports_and_uploads_at_once_share_the_budget` failed in two of three runs on a busy machine: 12,000 towns with junctions got 413 from a peer of 100M.

**Cause.** For an instant that import took 48 MiB, and the peer had about 50 to spare. It copied all routes to leave out those in an area to avoid, and again to make edges of them. In the peer's own process that instant had gone unseen.

**Fix.** Both are done in place (`maps/src/towns/network.rs`). It takes 37 MiB, and writes the same file.

**Test.** That one, in `cli/tests/end_to_end/memory.rs`, unchanged.

**Cost.** None. An import that came within an instant's peak of a peer's limit may still be refused where it was served.
