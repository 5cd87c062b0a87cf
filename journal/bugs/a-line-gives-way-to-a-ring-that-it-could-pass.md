# A line gave way in a shared trench, though the best plan could have used it safely

Class 1. Fixed. Found by the outside test of the fixes to plans.

**Seen.** Two loops of road run 2 m apart for 20 m. One was closed there, so its site was `exposed` or took a long way round, and a house beyond was fed the long way too: `optimal` at 133,660 for 73,714.

**Cause.** In a file each edge was a trench, so `import` had to settle each shared trench before anyone knew which routes would use it.

**Fix.** A file can say that lines fail together, and the solver and the checker keep to that ([the design](../trenches.md#lines-that-fail-together)). Both lines stay open.

**What the model still decides.** The dearer line carries only dead ends where it is a copy of the other, a road beside a duct, or part of the only way in. [The manual](../../docs/guide/rings.md#what-is-promised) says so, and the design has the figures.

**Test.** In `maps`: `so_they_may_where_a_far_road_joins_them`, `a_spur_passes_through_the_trench_of_anothers_ring` and `no_spade_darkens_a_site_that_a_plan_calls_protected`.
In `rings`, the tests against brute force and of forged rows draw shared trenches too.

**Cost.** A line in the Protection section, a role in pieces, and a row in certificates. Release 0.6 refuses a file that has one.
