# `init --rekey` issued a working admin's file to a revoked user

Class 3. Fixed.

**Seen.** The user was revoked from an older copy of the authority, and a newer copy was then put back. `fleet.toml` held the revocation, yet `user list` showed the name as valid, and `--rekey` wrote it a file. Machines had the same flaw.

**Cause.** The authority had a rule of its own, which compared only serials.

**Fix.** It uses the peers' rule, `api::Ended`. For that it now records the number of each machine's certificate. An entry from before, which has none, is ended by any revocation of its name that is new to the file.

**Test.** `end_to_end/revoking.rs`: `new_keys_bring_back_nobody_whom_another_copy_of_the_authority_has_revoked`.

**Cost.** One more field in `authority.toml`.
