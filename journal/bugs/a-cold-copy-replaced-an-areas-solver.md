# A cold copy replaced an area's solver

Class 5. Fixed.

**Seen.** In the timing of a million premises on 32 cores, the fourth attempt at a town of 32,152 sites began from nothing, though the machine had room for every paused solver.

**Cause.** Found by reading, and not shown again on a real run. The planner takes an attempt in hand if no worker has begun it, and a worker may begin it in the same moment.
Whichever came second found the solver in use and began its own, which then became the area's. So did a next attempt that came while such a copy was still stopping.

**Fix.** An attempt waits for the one that is under way on its machine, and holds that one's solver meanwhile.

**Cost.** A second copy idles where it had repeated the work.

**Test.** areas: `an_attempt_takes_over_the_solver_of_one_that_is_being_stopped`.
