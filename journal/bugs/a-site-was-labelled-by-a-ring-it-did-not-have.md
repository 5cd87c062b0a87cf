# A site was labelled by a trench or a ring that was not its own

Class 5. Fixed. Found by the outside test of the fixes to plans.

**Seen.** A site was `exposed` since its street, 400 m further from the exchange, passed near another. A site on a map of one road had a `second_route_metres`.

**Cause.** Taps between a fork and its shared stretch were exposed, though at an exchange no route turns back. The twin edges by which an exchange stands on its road passed for a ring.

**Fix.** Neither counts.

**Test.** `a_site_before_the_shared_stretch_is_not_exposed_and_one_with_no_ring_has_no_second_route`, in `crates/maps/tests/imports/shared_trenches.rs`.

**Cost.** None.
