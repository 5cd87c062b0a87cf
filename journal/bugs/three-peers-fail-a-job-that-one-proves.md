# Three peers set aside a map that one of the same size proves alone

Class 5. Fixed.

**Seen.** By the outside test of the operator's tools. Aachen with a reach of 200 m, at a `--memory` within 3% of what it needs.

**Cause.** The blocks that a planner keeps for its helpers counted as the job's own need (`pool/blame.rs`).

**Fix.** A planner that is down to one thread, and has shared tasks, drops those blocks and shares no more before its job is blamed.

**Test.** `a_planner_stops_sharing_before_it_blames_its_job_for_a_shortage`, in the simulator's `tiles.rs`. It plays the blocks, and not the map.

**Cost.** Such a presolve goes on with one thread and no helpers.

**What is left.** The blocks are not what tips Aachen. With `--memory 450M` a lone peer peaked at 337 to 339 MiB in three runs, and the fullest of three peers at 338 to 339. The job's own peak differs by as much from run to run, so at the very edge one run may fit and the next not. At 416M three peers proved it twice, once after two of them had given it up.
