# New keys bring back a site whose `site retire` was interrupted

Class 5. Open. Found by the outside test of the operator's tools.

**Seen.** The command was killed while the peers started again. After `--rekey` the site was in use, and its old machine could join with the new file.

**Cause.** The authority records a retirement only after the fleet's reply, and peers drop what earlier keys have signed.

**Why it stays.** No fix was built. `--rekey` asks no peer, and peers must not keep what a stolen authority has signed. Repeating the command ends it.

**Test.** `new_keys_keep_a_retirement_whose_command_was_interrupted` in the end-to-end `retiring.rs`, as an expected failure.
