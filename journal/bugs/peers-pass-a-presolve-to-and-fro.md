# Peers that had each aborted once passed an easy job to and fro

Class 4. Fixed.

**Seen.** At cc5add4 a job of three edges was stolen up to 48,559 times, and stayed queued. Simulator seed 40737295 showed the same.

**Cause.** A peer that ran a suspect job alone still counted its other threads as free. It asked for work that it would not start, and gave it to the next thief at once.

**Fix.** A peer asks for no job that must wait for a suspect's turn there, nor for a suspect that must wait (`Pool::cannot_start`). And one that gives work away with a thread free, for whatever reason, waits 0.1 s before it steals (b1f776c).

**Test.** `an_easy_job_is_not_passed_round_peers_that_each_run_a_suspect` in `crates/sim/src/tests/sick.rs`, and `peers_that_cannot_start_a_job_do_not_pass_it_to_and_fro_at_the_speed_of_the_network` in `pace.rs` beside it.

**Cost.** The job waits for its turn where it is, unless an idle peer takes it.

**Tried.** The wait alone. Six peers of four threads still stole a tiny job up to 119 times in 3.3 s, since it had moved on whenever a suspect made way for it. Now it is stolen once, and takes about a second.
