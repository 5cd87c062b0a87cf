# A line gives way in a shared trench, though the best plan could have used it safely

Class 1. Open. Found by the outside test of the fixes to plans.

**Seen.** Two loops of road run 2 m apart for 20 m. One is closed there, so its site is `exposed` or takes a long way round, and a house beyond is fed the long way too: `optimal` at 133,660 for 73,714. The plan keeps its rule, but a cheaper one would. Where a line is severed can depend on the direction of its drawing, which changed the optimum on 40 of 489 random maps with many doubled roads.

**Cause.** In a file each edge is a trench, so `import` must settle each shared trench before anyone knows which routes will use it.

**Fix.** Lines in different blocks of the map no longer give way, which mends the maps that showed it. Forks and hairpins lose nothing. For the rest, [links across the trench and a common edge were weighed](../trenches.md), and each gives plans that cannot be laid. The mend that is left is a format in which an edge may carry spurs only, or in which edges fail together, for the solver and the checker. It has not been built.

**Test.** `rings_that_no_site_has_both_of_may_share_a_trench` passes, and `so_they_may_where_a_far_road_joins_them` is an expected failure, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** On 60 small cuts of three towns the optimum rose by a median of 0%, and by 11% at most. Some of that is the true price of two trenches.
