# A dead collector's job kept a copy of a forgotten job's file

Class 5. Fixed.

**Seen.** A peer was killed while it collected a certificate, and the job was then forgotten. Its file could still be read, as the job "gaps in the proof of ...".

**Cause.** Only the collector's thread forgot that second job. Nor did `forget` stop a collection, which kept the peer's one turn.

**Fix.** Whenever a peer discards a proof, it looks for jobs that search the gaps of a forgotten one, and cancels and forgets them until none is left (`http/gap_jobs.rs`). A collection stops when its job is forgotten.

**Test.** end to end, `certificates`: `a_forgotten_job_takes_along_the_job_that_a_dead_collector_left`.

**Cost.** The copy lasts about 2 s longer than the job.
