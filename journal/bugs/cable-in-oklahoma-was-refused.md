# Cable in Oklahoma and Texas was refused

Class 5. Fixed. Found by the outside test of the readers' fixes.

**Seen.** A `state` of `OK` and `TX` was refused, and so was an `owner_status` of `leased` and `third party` beside a `status` of `live`. 0.4 took both.

**Cause.** Any word for built made its column one of statuses.

**Fix.** Words of use, ownership and condition mean built in such a column, but do not make it one.

**Test.** `oklahoma_and_an_owner_are_no_statuses` in `crates/maps/tests/imports/doubts.rs`.

**Cost.** None.
