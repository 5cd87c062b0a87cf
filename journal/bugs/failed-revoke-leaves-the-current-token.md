# A failed `revoke` said that it held at a peer, which still took the user's token

Class 5. Fixed.

**Seen.** With the second site out of reach the command failed with "the revocation holds here". The user then deleted a job at that very peer.

**Cause.** It sent one request for each credential that the name ever had, oldest first, and stopped at the first failure.

**Fix.** All lines go in one request. A peer of 0.2 refuses that, and is then sent them one by one, the latest credential first.

**Test.** `end_to_end/revoking.rs`: `a_revocation_that_finds_no_quorum_still_ends_the_current_token_where_it_was_taken`.

**Cost.** A stranger may send 16 KiB to that route, not 512 bytes. The first line that is not signed ends the work.
