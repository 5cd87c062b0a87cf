# Three peers set aside a map that one of the same size proves alone

Class 5. Open.

**Seen.** By the outside test of the operator's tools. Aachen with a reach of 200 m, at a `--memory` within 3% of what it needs. A lone peer proves it from 410M or 416M on, and three of that size end it `failed`.

**Cause.** Not traced. A job is judged by all that its process holds (`pool/blame.rs`), so what a peer holds for the others may tip it.

**Tried.** The first guess was the blocks that a planner keeps for its helpers. A planner that is down to one thread, and has shared tasks, now drops them and shares no more before its job is blamed (`a_planner_stops_sharing_before_it_blames_its_job_for_a_shortage`, in the simulator). Such a presolve goes on with no helpers. But that never came into play on Aachen, which still failed in each of four tries.

**Test.** `three_peers_prove_what_one_of_their_size_proves_alone`, in the end-to-end `tight_memory.rs`, is an expected failure. It seeks the least memory in which one peer proves a grid, and gives three as much.
