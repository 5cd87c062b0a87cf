# A presolve that was passed on did not know where its file was

Class 5. Fixed.

**Seen.** `jobs_that_come_to_several_peers_together_do_not_wait_for_each_other` took 0.35 s on about one set of draws in eight, where it allows 0.3.

**Cause.** A peer that is given two presolves passes one on at once, before it has the file. The next then waited for the job's usual news to name a source.

**Fix.** The placement names a peer that has the file (`schedule/placement.rs`).

**Test.** The same, unchanged.

**Cost.** None.
