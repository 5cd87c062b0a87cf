# New keys brought back a site whose `site retire` was interrupted

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** The command was killed while the peers started again. After `--rekey` the site was in use, and its old machine could join with the new file.

**Cause.** The authority recorded a retirement only after the fleet's reply, and peers drop what earlier keys have signed.

**Fix.** The authority notes a retirement as unsettled before it sends it, until the fleet takes or refuses it. New keys sign that too, and put the line in the peers' files, sealed with the old line (`peer/access/unsettled.rs`).
So it holds just if some peer had taken it. What only a thief has signed is still dropped.
At first only the keys that sent it took that note. If they had been replaced already, the next `--rekey` still brought the site back, so now all later keys take it.

On paper: to record it first would retire a site that the fleet has refused to give up. And if `--rekey` waited for the fleet's word, a thief could block it.

**Test.** `new_keys_keep_a_retirement_whose_command_was_interrupted` in the end-to-end `retiring.rs`, and the three after it.

**Cost.** Until the command is repeated, `authority.toml` and new peers' files have an `unsettled` line, and the authority still issues files for that site, which the fleet shuts out.
