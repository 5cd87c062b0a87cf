# Each kill lost the whole search for a certificate's lost part

Class 2. Fixed. Found by the outside test of the core.

**Seen.** `hc7p` was proved, and its partial certificate lost. Runs of 5 s with `--resume` finished it in 11 lives if each ended by SIGTERM. Killed instead, they had not in 24.

**Cause.** Saves were made only until the proof. The search for a certificate's gaps comes after it, and may be as long.

**Fix.** That search is saved at the same pace.

**Test.** `a_kill_does_not_cost_the_search_for_a_certificates_lost_part`.

**Cost.** A save every 2 to 30 s, as before the proof.
