# One user's batch of maps takes the helpers that another user's map is due

Class 5. Open.

**Seen.** By the outside test of the core. Beside seven presolves of another user, one that could use the whole fleet had 1.5 of 8 machines, and is due half.

**Cause.** A helper offers another job's tasks its free threads, and what that job is due beside searches (`due_beside_searches`, in `pool/exchanging.rs`). A presolve never gives way to them, whatever the weights.

**Not tried.** To put other planners' tasks into the fair queue, by their job's weight over its helpers, as searches are.

**Test.** `a_shared_presolve_gets_its_users_half_beside_anothers_batch`, in the simulator's `fleet_shares.rs`, is an expected failure.
