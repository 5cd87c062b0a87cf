# An idle peer that came back from a cut of 3 s made a sound planner throw its presolve away

Class 2. Fixed.

**Seen.** By the outside test of the core, on a real map. The planner had no fault.

**Cause.** The peer that was cut off rescued the presolve. The planner took its claim back, but each planner might do so once, and the second to do so won. That was the rescuer.

**Fix.** Each bids the time that it has worked on the job, as a rise of its claim's generation, and the lower yields (`pool/presolves.rs`). Time in which a peer was frozen is no work.

**Not done.** To let the first planner always win. One that woke from a long pause would then oust its rescuer.

**Test.** `an_idle_peer_that_returns_from_a_cut_ousts_no_planner`, in the simulator's `planners.rs`. The test after it holds the other side.

**Cost.** None.
