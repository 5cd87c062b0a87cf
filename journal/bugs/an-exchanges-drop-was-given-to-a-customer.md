# An exchange's built drop had a customer for its site

Class 5. Fixed.

**Seen.** In a second quarter, the exchange's drop had the `site` of a house 400 m away. Found by the outside test of bills, curves and variants.

**Cause.** A drop went to the nearest site beyond it, unless it began at the very vertex of one.

**Fix.** A drop is followed to both its ends, and is for the site at the end that is off the trunk (`plan/ends.rs`).

**Test.** `a_drop_is_its_own_sites_though_it_is_built_or_serves_another_on_the_way` in `crates/maps/tests/imports/laws/routes.rs`.

**Cost.** None.
