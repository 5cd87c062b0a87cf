# A user who is revoked between `--rekey` and the restart keeps her new file

Class 3. Open. Found by the outside test of the operator's tools.

**Seen.** The running fleet takes only the old keys, so she was revoked with those in `before-rekey-TIME`. After the restart her new file worked.

**Cause.** Peers drop the lines that the old keys signed, and the new authority was made before the revocation.

**Why it stays.** No fix was built. Peers could go on believing the old keys' lines, but new keys are the only cure for a stolen authority, which can revoke everyone. The command could sign with both, but a running peer cannot check the new signature, and so must not store it. That needs the old keys to vouch for the new.

**Test.** `a_revocation_between_new_keys_and_the_restart_outlasts_it` in the end-to-end `keys.rs`, as an expected failure.
