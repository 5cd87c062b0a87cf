# An easy job that comes just as memory runs short now and then takes over 3 s

Class 5. Open.

**Seen.** `an_easy_job_passes_a_young_batch_that_fills_the_memory` fails on draws 16 and 18 of 1 to 60, where the job follows the batch by 0.1 s. Whether the lines before [the fair queue](../fair-queue.md) did so too is not known.

**Cause.** Not traced. A guess: its own change of plan lifts the throttle, so it sits out a second shortage.

**Fix.** None yet.

**Test.** `so_it_does_on_any_draws_if_it_comes_as_memory_first_runs_short`, in `sim/src/tests/turns.rs`, an expected failure that still demands 6 s. The first test is unchanged.

**Cost.** None.

**Tried.** Halving the threads and not the workers at a shortage changed nothing. Nor did a trial for a job that loses its room in its first second, which was kept.
