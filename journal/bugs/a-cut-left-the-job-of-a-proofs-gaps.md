# A cut left the job of a proof's gaps in the fleet

Class 5. Fixed. Found by the outside test of the core.

**Seen.** A peer was cut off while it collected a certificate, and finished that alone. After the heal `gaps in the proof of cc5-3p` stayed in the list.

**Cause.** The collector tried once to cancel and forget its job, and ignored a refusal. It did not try at all if the submission had failed, which may still make a job.

**Fix.** In both cases it tries every 2 s, for as long as it knows of the job and the refusal may pass.

**Test.** `a_collector_that_ends_without_a_quorum_forgets_its_job_later`.

**Cost.** None.
