# `revoke` from a backup misses a credential that follows a revocation which nobody has seen

Class 3. Open.

**Seen.** Only in its test. It is what remains of [the fast clock](revoke-misses-a-token-from-a-fast-clock.md), and takes four things together.
The authority's clock is fast. A `revoke` fails before any peer has it. The name is added again without `--peer`. Then the authority is lost, with the `fleet.toml` beside it.
`revoke` from a backup succeeds, and the new credential works until it is repeated after the backup's clock has passed the fast one.

**Cause.** The credential follows the lost revocation, whose number neither the backup nor a peer knows. Only the date puts the backup's revocation above it.

**Fix.** None yet. `init --rekey` ends such a credential. A revocation could take a small step first, and a long one once the fleet has confirmed that.
But then a long step whose reply is lost leaves the authority issuing credentials that peers refuse.

**Test.** `end_to_end/revoking.rs`: `a_backup_revokes_a_token_that_follows_a_revocation_which_nobody_has_seen`, which is expected to fail.

**Cost.** None.

**Tried.** Only on paper. A peer could refuse a credential that follows a revocation which it does not hold. That would lock out a user at every peer that is behind,
and the new machine that is to replace a stolen one while the fleet has no quorum.
