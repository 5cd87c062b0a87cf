# The page could not ban or force some drops

Class 4. Fixed.

**Seen.** The page names a drop as `ID@LINE`. On 16 of 120 districts of real towns, with plans of this release and of 0.4, one such name was refused. Found by the second outside test of plans' figures.

**Cause.** Only that site's own edges were searched. But a plan may lay a part of an exchange's drop, or with `--transit` of any, for another site's sake, and calls it that site's. [Two drops may also have been one cable](two-drops-were-one-cable.md).

**Fix.** If the site has no drop there, the drops that cable may run through are searched.

**Test.** `every_new_drop_is_found_by_its_site_and_its_line` in `crates/maps/tests/imports/laws/drops.rs`.

**Cost.** None.
