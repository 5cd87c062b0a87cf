# A penalty that no plan needs refused a map with sites

Class 5. Fixed.

**Seen.** By the outside test of optima. A dead end of 1e300 beside one group was refused with "a tree costs 2^60 or more", though the best costs 68. A review of replaced tests had found the same of a stray edge of 2^55, with prizes and no root.

**Cause.** Tolls beat the longest way across the map, over any edge.

**Fix.** Where even lean tolls overflow, the solver and the checker leave out the edges that cost more than all cheaper ones and all prizes together, if the rest make a plan (`format/penalties.rs`). Every such file was refused in those units, so all that is stored means what it did, and `--round auto` rounds where it did. A refusal that remains names the tolls.

**Test.** `penalties_that_no_best_plan_needs_do_not_overflow_the_tolls` and `a_dear_stray_edge_does_not_refuse_a_map_with_no_root_and_auto_rounds_as_ever`.

**Cost.** Certificates have the number 4, since 0.4 took some of these files with fewer decimals, and would call their new proofs false. A new job with `--round` may keep more decimals for its prizes than it did. A penalty with which the tolls just fit [was still refused](a-penalty-that-just-fits-refuses-a-map.md).
