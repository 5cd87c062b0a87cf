# An edge that was deleted by hand shifted the whole map

Class 1. Fixed.

**Seen.** Every later cable got its neighbour's course and class, and the bill had 7,415 m for 3,310 m. Found by the outside test of clients.

**Cause.** The legend names edges by their places, and nothing checked those.

**Fix.** A comment `#edges` has a digest of their ends. A file that no longer fits it is still solved with `--json`, but has no plan, variant or curve. An edited file of 0.4 along roads is held to the shape of its roads and drops, which catches most such edits. One between towns cannot be checked.

**Test.** `a_legend_is_not_read_against_edges_that_have_shifted` in `crates/maps/tests/imports/edits.rs`.

**Cost.** One pass over the edges.
