# The searches of a proof's gaps were not held to twice the job

Class 5. Fixed. Found by reading the code against the manual.

**Seen.** Not on real peers. With five sites on three cores and every fragment lost, the links kept up, and one round of 7,561 nodes did for a job of 7,927.

**Cause.** Where links are slow, a round may bring only the share of the collector's own site. The rounds then cost the gaps times the number of equal sites, and nothing counted them. Twice the job is what three sites pay that have lost nothing.

**Fix.** The collector counts their nodes (`peer/proofs/rounds.rs`). If one more round could pass twice the job's, it waits for all the fragments of the last, and searches meanwhile.
To stop the rounds instead would have left most of a large job to one machine.

**Test.** `rounds_cost_twice_the_job_at_most_however_little_of_each_arrives`, of the rule alone.

**Cost.** With many sites, or with most fragments lost, a certificate can take as long as the slow links need for that round.
