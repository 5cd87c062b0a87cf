# A job that outgrows the small peers can make many of them run short at once

Class 5. Fixed.

**Seen.** `a_job_that_outgrows_the_small_peers_moves_to_the_large_one` fails on draws 307, at 6c85a7a4 as at 68ab4473, and on 1 of the draws 400 to 499. Eight of eleven small peers ran short of memory for a moment, where the test allows four. None died, and the job was proved in time.

**Cause.** A size of peer is ruled out once the job has outgrown two of them (`truth/fit.rs`). Here the large peer took the job after one. Six small ones that had stolen nothing then ran short within 0.1 s, probably in the heuristics that idle peers run on a new plan.

**Fix.** Idle peers no longer run heuristics on a new plan. That left 8 shortages where the large peer makes the plan, and gives a subtree to one small peer after another before the first one's word has spread.
So in a plan's first 6 s a peer gives work to a smaller one only every 0.4 s (`schedule/victim.rs`). Small peers that have room for it pass it on among themselves as fast as ever.

**Test.** `it_troubles_few_small_peers_however_soon_it_reaches_the_large_one`, in `sim/src/tests/memory.rs`. It had up to 29 shortages in a run, and allows four.

**Cost.** In a fleet of mixed sizes, a search spreads a little more slowly.
