# A rounded answer cost more than its start

Class 5. Fixed.

**Seen.** With `--round 0`, a start that served 20 sites for 2 gave an answer of 18.

**Cause.** The start was mended in the rounded model, where a prize of 0 has no leaf, so its branch was pruned. Only the pruned tree was priced.

**Fix.** If the given edges are a plan of the file, they are priced as they are, as one more candidate (`steiner/src/start.rs`).

**Test.** `a_start_keeps_the_sites_whose_prizes_are_rounded_to_nothing` there.

**Cost.** None.
