# A stranger who replayed an old revocation made `revoke` fail

Class 3. Fixed.

**Seen.** With 600 connections that replayed a line from a machine's file, `user revoke` timed out, and the user still got 200.

**Cause.** Each request waited for one lock, and then asked every peer. The command never got beyond its first line.

**Fix.** One task holds the rounds (`http/rounds.rs`), and each round answers all who waited for it. So a request waits for two rounds at most, and a client that hangs up breaks none off.
A connection that has brought a new revocation no longer counts as a stranger's, so a flood does not push it out.

**Test.** `end_to_end/revoking.rs`: `replays_share_their_rounds_with_a_new_revocation`.

**Cost.** None.
