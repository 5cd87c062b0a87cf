# Decoding a certificate took time by the square of its length

Class 4. Fixed.

**Seen.** For a file of one edge, certificates of 21 and 43 kB took 1.0 and 3.9 s.

**Cause.** Each bound's potentials are guessed from the last table, whose rows were indexed afresh for every bound, even one with no table.

**Fix.** They are indexed once, when the table is remembered (`proof/src/format/series.rs`).

**Test.** `many_bounds_after_a_tall_table` in `proof/tests/bombs.rs`, which the old code does not finish.

**Cost.** None.
