# `--rekey` with no `authority.toml` dropped the `--names`

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** `machine add --hosts` was refused afterwards.

**Cause.** The stand-in for the lost authority had no names.

**Fix.** It takes them from the certificate in `fleet.toml`.

**Cost.** None.

**Test.** `new_keys_for_a_lost_authority_vouch_for_the_same_names` in the end-to-end `keys.rs`.
