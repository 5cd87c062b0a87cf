# One user's batch of maps takes the helpers that another user's map is due

Class 5. Fixed. Found by the outside test of the core.

**Seen.** Beside seven presolves of another user, one that could use the whole fleet had 1.5 of 8 machines, and is due half. After a first fix it still had 0.27 of its due on real peers in sites of six, one and one.

**Cause.** A helper offered another job's tasks only its free threads, and what that job is due beside searches. A presolve never gave way to them, whatever the weights.
The first fix took every site to be as large as the peer's own, so each map seemed due a whole machine. And of two jobs that borrowed at one helper, the first by the draw took all.

**Fix.** The tasks of a job that is due more than its planner has join each helper's fair queue, with what [the division](../dividing-threads.md) gives them there. A presolve pauses for their turns, and keeps what it has in memory (`pool/lending.rs`).
Those that borrow go by that queue among themselves too. The real peers in uneven sites then gave it 0.93 of its due, and 0.64 on cores that were overloaded.
On large machines it [still falls short](a-map-borrows-too-little-of-a-large-machine.md).

**Tried.** The turns alone. Between two of the job's tasks, the paused presolve or its own tasks took the thread back. So it is kept free for 0.1 s. An earlier mend for uneven sites gave the other user 6 of 8 machines in its one run.

**Cost.** The batch takes as much longer as the other user is due.

**Test.** sim, `fleet_shares`: `a_shared_presolve_gets_its_users_half_beside_anothers_batch`, `so_it_does_in_uneven_sites`, and `a_batch_of_presolves_keeps_its_users_half_beside_a_shared_one` for the other side.
`unequal_machines` holds both sides in nine shapes of fleet.
