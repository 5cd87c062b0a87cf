# One line of a legend made `what-if` take 173 MB for three edges

Class 4. Fixed.

**Seen.** A legend that named vertex 5,000,000 made a variant with that many vertices, and a peer's budget did not count them.

**Cause.** The count of vertices was the highest number that anything named.

**Fix.** Only a town that has coordinates counts, and the budget is asked first.

**Test.** `a_legend_cannot_make_a_variant_large` in `crates/maps/tests/imports/towns.rs`.

**Cost.** None.
