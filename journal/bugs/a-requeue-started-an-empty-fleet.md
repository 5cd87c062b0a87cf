# A requeue under Slurm started an empty fleet on other nodes

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** Every site was requeued, as the upgrade asks, and got other nodes. Each peer started on an empty directory beside the old one. The fleet was ready, and listed no job.

**Cause.** `site.sbatch` named each directory after its node.

**Fix.** The script takes the site's most recently used directories that no peer has locked. A node keeps its own if that is among them, and new nodes take the rest. Naming them by rank would have lost the directories that users already have.

**Cost.** None. A directory on a node's own disk still stays behind, and so do the extra ones of a site that shrinks.

**Test.** `new_nodes_take_over_the_directories_that_were_last_used` in the end-to-end `slurm.rs`. It has stand-ins for Slurm.
