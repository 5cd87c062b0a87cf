# A certified job ended `failed` if the proof of its presolve was over 256 MiB

Class 4. Fixed.

**Seen.** At cc5add4, 500 joined copies of i640-111 were set aside with "the plan is too large", though cost and bound had met. Drafts of that size were dropped, so a crash lost the presolve too.

**Cause.** The proof of presolve travels in the plan, and a plan may be no larger than a file.

**Fix.** Such a plan or draft travels with its receipts and only the hash of its steps (`to_send` in `schedule/worker.rs`), so the job is verified and proved as any other.
The author keeps the whole plan, in memory under `solve` and on its shelf in a fleet, where a collector fetches it. If that copy is gone, or the plan came from a draft without its steps, the certificate is made by solving afresh.

**Test.** `a_proof_that_is_too_large_to_travel_fails_no_job_and_goes_on_the_shelf` in `schedule/worker.rs`, and `steiner/tests/proofs/unsent.rs`.
A build that took every certified plan for too large also gave valid certificates on three peers, with all fragments and with none.
So did a real one: 900 joined copies of PACE's track1-173 make a plan of 288 MiB. It was proved in 180 s. Another peer fetched that plan from its author in 156 s, within 791 MiB, and `check` passed the certificate.
The 500 copies of i640-111 are now handed to the search with a plan of 34 MiB. Their certificate of 440 MiB passed too.

**Cost.** Only for such a job: its certificate may take a second solve, on one peer, and no challenger runs beside its search. A peer of 0.2 that is asked for that certificate gives one that `check` refuses.

**Tried.** Handing over to the search at 256 MiB would leave it the pieces that only presolve's programs can prove. Keeping every proof of presolve on the shelf would lose it with one machine, in small jobs too.
