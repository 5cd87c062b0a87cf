# A job that outgrows the small peers can make many of them run short at once

Class 5. Open.

**Seen.** `a_job_that_outgrows_the_small_peers_moves_to_the_large_one` fails on draws 307, at 6c85a7a4 as at 68ab4473, and on 1 of the draws 400 to 499. Eight of eleven small peers ran short of memory for a moment, where the test allows four. None died, and the job was proved in time.

**Cause.** A size of peer is ruled out once the job has outgrown two of them (`truth/fit.rs`). Here the large peer took the job after one. Six small ones that had stolen nothing then ran short within 0.1 s, probably in the heuristics that idle peers run on a new plan.

**Fix.** None yet, and none was tried.

**Test.** `it_troubles_few_small_peers_however_soon_it_reaches_the_large_one`, in `sim/src/tests/memory.rs`, an expected failure. Its large peer is in the site that is handed the job, and then it is the rule, with up to 29 shortages in a run. The first test is unchanged, and passes on the usual draws.

**Cost.** None.
