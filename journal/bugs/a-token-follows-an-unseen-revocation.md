# `revoke` from a backup missed a credential that followed a revocation which nobody had seen

Class 3. Fixed.

**Seen.** Only in its test. It was what remained of [the fast clock](revoke-misses-a-token-from-a-fast-clock.md), and took four things together.
The authority's clock is fast. A `revoke` fails before any peer has it. The name is added again without `--peer`. Then the authority is lost, with the `fleet.toml` beside it.
`revoke` from a backup succeeded, and the new credential went on working.

**Cause.** The credential follows the lost revocation, whose number neither the backup nor a peer knows. Only the date put the backup's revocation above it.

**Fix.** Numbers fall into eras, and no clock is read (`access/eras.rs`). A revocation first takes a short step, within its name's era. One that opens the next era is signed only once a quorum has stored the one before. So no copy of the authority has
anything beyond the era after the fleet's, wherever it failed. `revoke` takes a short step and then two long ones, which pass all that. The first era lies above every date before 2109, by which earlier builds numbered.

**Test.** `a_backup_revokes_a_token_that_follows_a_revocation_which_nobody_has_seen` in `end_to_end/revoking.rs`, with a lost copy that failed at each step.

**Cost.** `revoke` asks the fleet three times, and leaves three lines in the files and the audit log. If a peer has just died it takes up to 10 s, where it took 5.

**Tried.** On paper. A peer could refuse a credential that follows a revocation which it does not hold. That would lock out a user at every peer that is behind. With one long step, recorded once it is confirmed,
a lost reply leaves the authority issuing credentials that peers refuse.
