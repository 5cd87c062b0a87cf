# A free cable with no place panicked the plan

Class 4. Fixed. Found by the outside test of proofs.

**Seen.** With a line of coordinates deleted by hand, `solve --bill` exited with 101 and printed no answer.

**Cause.** A line with no points passed for one whose points are all the same, and its first was then read.

**Fix.** Such a speck must have a point.

**Cost.** None.

**Test.** `a_free_cable_with_no_place_is_billed` in `crates/maps/tests/imports/gate.rs`.
