# A drop was laid across a railway that the tariffs forbade

Class 1. Fixed.

**Seen.** It happened with a stream beside the railway, in a cutting, with the forbidding row below the row `drop`, and by a link of `--snap`.

**Cause.** Only the first barrier on the way counted. A `layer` with any `bridge` cell hid a barrier. Links were never held against barriers.

**Fix.** `Ground::rate` prices every drop and link, by the dearest of all that it crosses. A row with `crosses` beats one without, and a kind beats `yes`. `railway` also fits a layer that says `rail` or `tram`.

**Test.** `nothing_is_laid_across_a_railway_that_the_tariffs_forbid` in `crates/maps/tests/imports/tariffs.rs`.

**Cost.** None.
