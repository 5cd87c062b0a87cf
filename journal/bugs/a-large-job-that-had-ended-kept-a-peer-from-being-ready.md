# A large job that had ended kept a peer from being ready

Class 5. Fixed before any release.

**Seen.** Seed 20000013912, one of 4,000 with large jobs: a machine never became ready.

**Cause.** A neighbour had a stopped job with the same tree and a higher bound. A large job's verdict is fetched as a patch of its tree, which carries no bound. So the peer had nothing to fetch, and went on lacking the verdict.

**Fix.** It takes the bound from the neighbour's mark (`Catalog::fetch_verdict`).

**Test.** That seed, in `seeds_that_once_broke_a_promise_keep_it`.
