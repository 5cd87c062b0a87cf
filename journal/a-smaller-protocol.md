# The protocol did not get smaller than in 0.3

**Problem.** With blocks and tasks in it, `crates/protocol` was to have fewer lines than 0.3's 25,345. It had 26,503.

**A wrong guess.** We expected to find them in racers and challengers. But [those had gone already](standby.md), and only the journal still listed them. No public function or constant was unused, nor any timer.
The growth is behaviour that 0.3 lacks: tasks (about 1,100 lines), placing, the inventory and detours.

**Decision.** What was said twice is said once, and no behaviour is deleted. **The target is missed by over a thousand lines.**

| Change | Lines |
|---|---|
| A summary holds a job's state, and a member its profile, where each repeated the fields. The outbox forwards no calls to its parts. With the cost of splitting the peer and the table of constants | -209 |
| [Reuse](reuse.md), less two folds: spare plans lost their own budget beside the cache's, and the keepers their own timing of pauses | +82 |

The first changed nothing that a peer does: 400 seeds of the simulator gave the same 4,247,625 steps and all other counts. Its fingerprint did change, since a summary's digest is computed otherwise.

## What stays, and why

The lines are estimates. None of these was built.

| | Lines | |
|---|---|---|
| The standby | 130 | It is all that keeps a slow planner from holding a job up |
| A stopped job's progress as one more unopened plan | 150 | One keeps its ledgers in memory and the other must not, and a mistake there loses finished work |
| Blocks fetched as files are | 70 | A block's source may be waiting for its own chunks. Downloads would take that for a slow source, and drop it for files too |
| Readiness and debts in one table | 50 | They answer different questions from the same passes |
| One argument for the jobs, the overlay and the outbox | 400 | Signatures would wrap less, and there would be no less to understand |
| The process's library of parsed files in the protocol's cache | None | Requests parse files on their own threads, before there is a job |
