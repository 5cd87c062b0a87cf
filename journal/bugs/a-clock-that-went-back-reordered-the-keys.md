# A clock that went back between two `--rekey` undid a revocation

Class 3. Fixed. Found by a reading of [an earlier fix](a-second-rekeying-undid-a-revocation.md).

**Seen.** Only in its test, which renames a folder as a wrong clock would have named it. A user who was revoked with the fleet's keys was let in again once the peers started with the files of the first `--rekey`.

**Cause.** Old keys are put in order by the time in their folders' names. The second set seemed the older, and so did not sign the revocation.

**Fix.** Each name is later than the last, whatever the clock says.

**Test.** `a_revocation_after_two_rekeyings_covers_the_files_of_either` in the end-to-end `keys.rs`.

**Cost.** None.
