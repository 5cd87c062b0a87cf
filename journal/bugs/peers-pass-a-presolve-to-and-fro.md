# Peers that had each aborted once passed an easy job to and fro

Class 4. Fixed.

**Seen.** At cc5add4 a job of three edges was stolen up to 48,559 times, and stayed queued. Simulator seed 40737295 showed the same.

**Cause.** A peer that ran a suspect job alone still counted its other threads as free. It asked for work that it would not start, and gave it to the next thief at once.

**Fix.** A peer that gives work away with a thread free waits 0.1 s before it steals (b1f776c). Six fleets of six then proved the job.

**Test.** `peers_that_cannot_start_a_job_do_not_pass_it_to_and_fro_at_the_speed_of_the_network`, in `crates/sim/src/tests/pace.rs`.

**Cost.** Such a job may still move ten times a second until a peer is free.
