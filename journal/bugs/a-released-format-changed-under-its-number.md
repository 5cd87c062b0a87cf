# A job's record gained a field, and kept the number of 0.4's format

Class 5. Fixed. Found by the outside test of [a fix](a-crash-after-a-forget-lost-a-late-proof.md), before any release had it.

**Seen.** 0.4 was started again on disks that the new build had opened. It should have refused them. It ran, and answered 503 for three jobs of four.

**Cause.** `JobRecord.bequest` was added to format 11, which 0.4 had released, so 0.4 could not tell the longer records from damaged ones. The test of formats passed, since `disk-11.txt` had been written anew.

**Fix.** Records have format 12, and `disk-11.txt` is 0.4's again. The field is read with `since`, which hides no error in it.

**Test.** `no_released_format_has_been_described_anew` holds each released description to its digest. `the_disks_of_0_4_open_whole` now converts what 0.4 wrote.

**Cost.** The first starts after 0.4 rewrite its records, for 5 s at most in each. 0.4 cannot continue a run that this release has saved.
