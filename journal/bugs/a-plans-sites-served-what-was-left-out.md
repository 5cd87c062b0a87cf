# A plan's sites, imported again, served what had been left out

Class 1. Fixed.

**Seen.** An outside test of imports gave a plan as `--sites`. A site that had had `serve` 0 had to be served: 3,030 for 520. With `--keep all`, a column `route_metr` also took the fees off the bill.

**Cause.** A plan's `status` was passed over. Any site with that cut heading was taken for a row of a Shapefile.

**Fix.** If a plan has a site that is `left_out`, its `status` is asked about, since that site may also have been out of reach. The whole heading beats the cut one.

**Cost.** One question.

**Test.** `crates/maps/tests/imports/answers.rs`.
