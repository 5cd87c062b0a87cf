# A plan forgets rented duct that it taps at an exchange

Class 1. Open. Found while [trimming insides](../wide-reaches.md#the-import-now-lists-only-the-ways-in), and there without that.

**Seen.** With a reach, rented duct passes an exchange that is off the roads, and serves a site from that very spot. The plan rents none of it, and has cable elsewhere.
Given back without the duct's own layer, it makes the next quarter dig for that site: 182.86 for 0. Given back with that layer, it costs 0. The first plan is right, and so is one that taps free duct.

**Cause.** `plan/spot.rs` keeps duct that is only tapped, as `unused_duct`, but only for a plan that draws no cable at all.

**Fix.** None has been tried. It should ask that of each spot that serves a site, and not of the whole plan. `import/existing.rs` reads the head's duct only from a plan with no cables, so that must change too.

**Test.** `rented_duct_that_is_tapped_at_an_exchange_is_kept` in `maps/tests/imports/laws/quarters.rs`, an expected failure.

**Cost.** None.
