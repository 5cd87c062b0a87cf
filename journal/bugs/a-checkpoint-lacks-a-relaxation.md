# A file with opening costs or capacities saved no search at a stop, and none at all with a certificate

Class 2. Fixed. Found by the outside test of upkeep.

**Seen.** A hypercube with one candidate takes 23 s. Nine runs of 7 s with `--resume` ended at one bound, and with `--certificate` so did runs of any length.

**Cause.** The only draft came after 10 s, and none at a pause. A relaxation that kept a proof gave no checkpoint, since its fragments were only in memory. No draft had the count of rounds, or any node below the root.

**Fix.** Drafts come early and at pauses, and [hold each relaxation with its fragments](../solvers-contract.md). A node below the root is a whole solve too, so presolve bounds long ones itself, and saves them alike. Rings made no draft in their stage of trees, and now do.

**What is left.** With helpers the engine searches those nodes, and a stop costs each that is under way.

**Test.** exchanges: `a_relaxation_outlasts_pauses_and_a_successor_goes_on_with_its_search_and_its_proof`, `stored_plans_open_and_mean_what_they_did`. peer: `contract`, with a checkpoint that 0.6 wrote.

**Cost.** Plans of `exchanges` have format 2, and the drafts of rings' trees format 3. A draft with a certificate grows with its proof, and comes the later for that.
