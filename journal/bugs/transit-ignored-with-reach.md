# `--transit` did nothing with `--reach`

Class 1. Fixed.

**Seen.** With a reach of 5 m, which no site was within, a plan cost 2,170 in place of 120.

**Cause.** Every site was made a leaf if there was a reach, lest cable through one enter another's circle unseen.

**Fix.** Only a site with cable in reach is a leaf. The drops of the others are cut at the rims that they pass, as roads are.

**Test.** `with_a_reach_cable_may_still_pass_through_a_site_that_has_drops` in `crates/maps/tests/imports/drops.rs`.

**Cost.** None.
