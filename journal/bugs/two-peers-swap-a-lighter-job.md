# Two peers that beat in step swapped a lighter job, which hardly advanced

Class 4. Fixed.

**Seen.** In 3 of about 500,000 seeds of the simulator, at a2b56a41: 7100350639, 7100360594 and 7100431792. Beside a heavier endless job, two peers gave each other all their subtrees of the lighter on every beat, over 1,700 times.

**Cause.** A peer with more jobs than threads passes the richest to another holder (`shed_richest_job`, in `schedule/sharing.rs`). If the two gifts cross, both peers are still holders. The job left each fair queue meanwhile, and lost what it was owed there, so its turn did not come.

**Fix.** For each job the peers stand in one order, by a hash, and it is passed only downwards. So no two gifts cross, and none goes round.
Seed 1658 of the test suite then showed another way. Two busy peers each joined the light job, and so took its only subtree from the other, 4,840 times. A thief that joins now says so, and is not given the last one.

**Tried.** To pass a job on again only once it has more nodes than the last time. Seed 7100431792 then ended, but two peers that met after a partition still gave the lighter job 0.098 for 0.2.

**Test.** `a_lighter_job_gets_on_at_two_peers_that_beat_in_step_and_both_hold_a_heavier`, in the simulator's `priority.rs`, and `busy_peers_do_not_steal_a_light_jobs_last_subtree_to_and_fro`, in `fleet_shares.rs`.

**Cost.** Half of the draws of a receiver are in vain, so a peer keeps a second job for a beat or two longer.
