# Three peers set aside a map that one of the same size proves alone

Class 5. Open.

**Seen.** By the outside test of the operator's tools. Aachen with a reach of 200 m, at a `--memory` within 3% of what it needs.

**Cause.** Not traced. It is likely the blocks that a planner keeps for its helpers, which count as the job's own need (`pool/blame.rs`).

**Not tried.** To drop the blocks, and share no tasks, before a job is said to have outgrown a peer.

**Test.** `a_planner_stops_sharing_before_it_blames_its_job_for_a_shortage`, in the simulator's `tiles.rs`, is an expected failure. It plays the likely cause, and not the map.
