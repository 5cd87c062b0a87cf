# Three peers set aside a map that one of the same size proves alone

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** Aachen with a reach of 200 m, at a `--memory` within 3% of what it needs. A lone peer proves it from 410M or 416M on, and three of that size end it `failed`.

**Cause.** A job is judged by all that its process holds, and in a fleet that is more. A list of the large blocks at the moment of the shortage showed what.
A standby or a rescuer begins from the planner's draft, and holds it as it came (5 MB), decoded (15 MB), and with its root unpacked (5 MB): 178 MB in all, against the planner's 166.
So it is refused the room for the LP within seconds, and its word rules out the third peer once a second one agrees. Aachen peaks again in its endgame, at a height that differs from run to run.

**Fix.** While a peer that knows of others has one thread for its jobs, its limit is a sixteenth of its memory higher (`peer/src/memory.rs`). Only then can a job be blamed, and one thread needs little of the last quarter to stop in.
It is a fixed allowance, and no count of the fleet's bytes, since those would not cover the luck of a second run.
An earlier guess was the blocks that a planner keeps for its helpers. It still drops those before its job is blamed, but that never came into play on Aachen.

**Test.** `one_thread_of_a_fleet_has_room_for_its_job_beside_what_the_fleet_adds_and_no_more` in peer, and the end-to-end `three_peers_prove_what_one_of_their_size_proves_alone`.

**Cost.** Such a peer stops its worker at 81% of its memory, and not at 75%.
