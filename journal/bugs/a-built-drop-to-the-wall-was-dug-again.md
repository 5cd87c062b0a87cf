# A built drop that ended a few metres from its site was dug again

Class 1. Fixed.

**Seen.** A drop of 96 m ended 4 m from its site, as a surveyed one does at a building's wall. The plan laid 100 m beside it.

**Cause.** A built drop was a site's own only within 1 m, and no other site may tap it.

**Fix.** It is also the own of the site that is nearest to its loose end, within 10 m. The rest is a new drop.

**Test.** `a_built_drop_that_ends_at_the_wall_is_the_nearest_sites_own` in `crates/maps/tests/imports/drops.rs`.

**Cost.** None.
