# `user revoke shared` succeeded, and a shared token that had been changed went on working

Class 3. Fixed.

**Seen.** The token was changed in the peers' files, as `operating.md` says. After the revocation its DELETE got 200.

**Cause.** `shared` alone was not revoked by name, and the authority knew only the token in the `fleet.toml` beside it.

**Fix.** The exception is gone. Every shared token has the number 0, which any revocation of the name covers.

**Test.** `end_to_end/revoking.rs`: `revoking_shared_ends_a_token_that_was_changed_on_the_peers_alone`.

**Cost.** Once `shared` is revoked, a new `client_token` does not bring it back. `user add` gives an admin instead.
