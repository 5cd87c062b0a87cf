# The manual's way to change the shared token left the old one at machines with their own files

Class 3. Fixed. Found by the outside test of the operator's tools, from reading.

**Seen.** After `client_token` was changed in `fleet.toml`, such a machine took the old token and refused the new.

**Cause.** Its file has only the token's hash, and the manual named no step for it. A peer cannot learn a token from others, since a stolen machine could then make one up.

**Fix.** The manual has the step: `machine add` writes the file again, with the new hash. No code changed.

**Cost.** None.

**Test.** `a_machine_with_its_own_file_takes_a_new_shared_token_from_a_new_file` in `end_to_end/keys.rs`.
