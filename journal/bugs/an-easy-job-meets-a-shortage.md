# An easy job that came just as memory ran short now and then took over 3 s

Class 5. Fixed.

**Seen.** `an_easy_job_passes_a_young_batch_that_fills_the_memory` failed on 11 draws of 100, where the job follows the batch by 0.1 s. It took up to 4.1 s.

**Cause.** After the shortage there is one worker, one room and one place for trials. A hard job had that place first, and keeps it until it has run for 0.5 s.
On one draw in eight the room's tenant was the batch's last job, which has the largest share. So that half second took 1.6 s, on top of the pause of 1 s.

**Fix.** A job on trial has as large a share of the threads as any (`pool/scheduler.rs`).

**Test.** `so_it_does_on_any_draws_if_it_comes_as_memory_first_runs_short`, in `sim/src/tests/rooms.rs`, with its limit unchanged.

**Cost.** While jobs are being tried, a tenant of a high priority may get only half of the threads.

**Tried.** We guessed that the job's own change of plan lifted the throttle, and brought a second shortage. The notes showed only one.
Halving the threads and not the workers changed nothing. Nor did letting a job on trial stop the tenant's worker: the tenant was still first in the queue, and took the thread back.
