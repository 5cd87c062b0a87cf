# Small peers took a country's areas, outgrew them, and took them again

Class 4. Fixed. Found by the outside test of the operator's tools.

**Seen.** 600,000 premises were planned by a peer of 3 GB. Helpers of 128 and 200 MB peaked at 280 and 300, and under a `ulimit` four of nine aborted. Beside nine of them the bound stood at 60% after six minutes.

**Cause.** An area's solver was built in one step that asked for no room. A peer that a job had outgrown was still given its tasks.

**Fix.** A task asks for 1,500 bytes an edge before it begins a solver, and a peer that a job has outgrown takes no more of its tasks.

**Test.** areas: `a_task_begins_no_solver_that_the_machine_has_no_room_for`.

**Cost.** A small peer that refuses one large area helps with none of that job's small ones.
