# `compare` lost all of a GeoPackage's sites if one had an attribute `cost`

Class 1. Fixed.

**Seen.** With `cost` high on one site, it said that every site was dropped, with exit code 0. The same plan as GeoJSON was refused.

**Cause.** It read `cost` of sites, where that is the user's own attribute, and took any error in a GeoPackage's sites for a missing layer.

**Fix.** It reads `cost` only of cables and `revenue` only of sites, and asks first whether there is such a layer.

**Test.** `sites_are_matched_by_place_whatever_their_rows_and_attributes` in `crates/maps/tests/imports/plans.rs`.

**Cost.** None.
