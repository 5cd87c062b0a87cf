# A user who is revoked between `--rekey` and the restart keeps her new file

Class 3. Fixed. Found by the outside test of the operator's tools.

**Seen.** The running fleet takes only the old keys, so she was revoked with those in `before-rekey-TIME`. After the restart her new file worked.

**Cause.** Peers drop the lines that the old keys signed, and the new authority was made before the revocation.

**Fix.** A command that uses `before-rekey-TIME` has the new keys around it sign each line too, and record it (`peer/access/new_keys.rs`). A running peer cannot check that line, so the old keys sign it once more, as `for-new-keys`.
It is stored and spread with the revocation itself. A peer that starts with the new keys unwraps it, and believes it by their signature alone. Machines and retired sites had the same fault, and go the same way.

Peers could not simply go on believing the old keys: new keys are the only cure for a stolen authority, which can revoke everyone. So a copy of the old keys that lies elsewhere still has no say over the new files.

**Cost.** Such a revocation takes twice the lines, until the restart.

**Test.** `a_revocation_between_new_keys_and_the_restart_outlasts_it` and the next in the end-to-end `keys.rs`. `stolen_keys_leave_nothing_that_the_new_ones_believe` in `peer/src/access/revocations/tests.rs`.
