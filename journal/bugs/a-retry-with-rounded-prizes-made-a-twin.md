# A retry with prizes and `round` became a second job after the upgrade

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** The same ticket, parameters and file gave another id than 0.3 had.

**Cause.** The client's `round` was compared with the stored one, which is finer where prizes need it.

**Fix.** Where they differ, the client's is made finer in the same way first.

**Cost.** Such a retry reads its file up to a few times more.

**Test.** `so_does_one_whose_prizes_were_given_more_decimals_than_it_asked_for` in the end-to-end `upgrades.rs`.

**Since 0.6.** A ticket of an earlier release is refused, so this fix and its test are gone. 550fb3df has them.
