# After a revocation had failed, a name could be added again while its old token worked

Class 3. Fixed. Found by the outside test of the operator's tools.

**Seen.** `user add ann --role reader --peer` reached no peer. Without `--peer` it then succeeded, and she was still an admin by her old file.

**Cause.** The authority marks a token as revoked before the fleet has heard, and only an unmarked one needed `--peer`.

**Fix.** A mark counts once the name has a revocation of a later era, which is signed only after a quorum has stored the first. `user list` still shows the mark.

**Test.** `a_name_is_not_added_again_without_the_fleet_while_its_revocation_has_failed` in the end-to-end `revoking.rs`.

**Cost.** None. Revocations from before the eras are believed as they were.
