# A revoked user cancelled, deleted and submitted jobs, at peers that had missed the revocation

Class 3. Fixed.

**Seen.** The change took effect in the whole fleet, though its reply was 401 or 503. The peer had been down (`revoked-shared-token-deletes-at-a-peer-that-was-down`, `two-sites-that-missed-it-obey-a-revoked-user`), wiped
(`revoked-shared-token-deletes-at-a-wiped-peer`), or just cut off (`revoked-user-cancels-just-after-revoke-returns`, `upload-outlasts-the-cut`). In a fleet of one site, a revocation that had succeeded could rest on one disk (`one-site-revocation-rests-on-one-disk`).

**Cause.** A peer checked the credential when the request began, by its own guess that it had missed no revocation, and then changed its copy at once. `revoke` counted sites, and two such pairs need not meet.

**Fix.** `revoke` succeeds only once a quorum of the keepers has stored it. [Every change](cancel-rewrites-an-ended-job.md) hears a quorum first, which brings the revocation along, and the host then checks the credential again.
The credential goes with every request of a handler by itself, so no route can leave it out.

**Test.** A revoked user tries all through one simulated run in four (`intruders.rs`), which catches the planted `ChangesUnasked`. Also `a_revoked_user_changes_nothing_at_a_peer_that_missed_it` in `crates/sim/src/tests/quorum.rs`, and `a_revoked_token_changes_nothing_at_a_peer_that_missed_it` in `crates/cli/tests/end_to_end/access.rs`.

**Cost.** `revoke` fails without a quorum, though the revocation holds and spreads all the same. A request that overlaps `revoke` may still take effect.
If every disk that held it is restored from an older backup, no peer can know of it, and it must be repeated. Seeds 1323, 1484 and 1555 played that.
