# One user's batch of maps takes the helpers that another user's map is due

Class 5. Open. The fix below holds only for sites of like size. With sites of six, one and one it still shows: a peer takes every site to be as large as its own, so each map seems due a whole machine.

**Seen.** By the outside test of the core. Beside seven presolves of another user, one that could use the whole fleet had 1.5 of 8 machines, and is due half.

**Cause.** A helper offered another job's tasks only its free threads, and what that job is due beside searches. A presolve never gave way to them, whatever the weights.

**Fix.** The tasks of a job that is due two machines or more join each helper's fair queue, with the job's weight over the fleet's size. A presolve pauses for their turns, and keeps what it has in memory (`pool/lending.rs`).

**Tried.** The turns alone. Between two of the job's tasks, the paused presolve or its own tasks took the thread back. So it is kept free for 0.1 s. A mend for uneven sites, on the branch `roots-uneven-sites`, gave the other user 6 of 8 machines in its one run.

**Cost.** The batch takes as much longer as the other user is due.

**Test.** sim: `a_shared_presolve_gets_its_users_half_beside_anothers_batch`, and `a_batch_of_presolves_keeps_its_users_half_beside_a_shared_one` for the other side. `so_it_does_in_uneven_sites` is expected to fail.
