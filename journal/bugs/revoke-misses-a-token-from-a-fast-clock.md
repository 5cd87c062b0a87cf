# `revoke` from a backup succeeded, and missed a token that a fast clock had issued

Class 3. Fixed.

**Seen.** An authority whose clock was an hour fast issued a token, and was lost. `user revoke` from the backup said "stored by 2 peers", and the token then deleted a job.

**Cause.** A credential's serial was its date, and a revocation ended what was dated before its own.

**Fix.** The comparison stays, so tokens and revocations keep their format, but a credential's number is no longer a date. It is just above the last revocation of its name, or
below all revocations if there is none. What a backup can miss is then only a credential that follows a revocation which it lacks. The reply to `revoke` lists the name's other revocations, after a quorum has been heard.
If one is new, the authority takes it in and revokes again, above it. The rule is `api/src/revocation.rs`.

**Test.** `end_to_end/revoking.rs`: `a_backup_revokes_what_a_fast_clock_issued_and_the_name_can_be_used_again`.

**Cost.** A backup that adds a name again, without knowing that it was revoked, issues a credential that peers refuse. It looks exactly like the fast clock's, so one of the two must lose.
`docs/operating/access.md` already said to revoke such a name first, which now also teaches the backup. `user add --peer` tries its token, and does so by itself. A clock still matters in [one case](a-token-follows-an-unseen-revocation.md).

**Tried.** A new kind of line, or a new field in the token, would be plainer. Peers of 0.2 refuse such a token, and drop such a line, so that their fingerprint never matches.
