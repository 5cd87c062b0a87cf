# When a job is `running`

**The problem.** A job read `queued` until the peer that was asked held its plan, so all through presolve, which for most maps is the
whole solve. It showed a falling cost meanwhile. It could also go back to `queued` at a peer that the plan had yet to reach.

| `running` once | Why not |
|---|---|
| The peer knows of a claim on presolve | Claims are hints. They reach peers at different times, and run out when their holder dies, so the status would go back |
| The job is acknowledged | It never goes back, but a job that waits for a thread would be called running |
| A flag in the keepers' register says so | A write to two sites for each job, for a word |
| **The answer has an acknowledged tree** | Chosen |

Presolve offers [a first tree](first-tree.md) at once, and promise 4 already keeps a tree from going back. So the status costs nothing
and has the same guarantee. G105, which presolve takes seconds over, read `running` 0.11 s after its submission to three local peers.
The history checker's `well_formed` holds every answer to it.
