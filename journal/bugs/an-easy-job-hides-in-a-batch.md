# An easy job in the middle of a fresh batch of smaller files waits for the others to be tried

Class 5. Cannot be fixed.

**Seen.** On one thread, a job of half a second in the middle of 40 hard ones with smaller files is proved after about a minute. On four it takes 12 s.

**Cause.** No order of turns can keep the promise of one second here. Take n jobs that come at once to t threads, with files of one size, of which one ends after w seconds of work and the others never.
Until a job has had w, nothing tells which it is. So whatever the scheduler does, the job that is the last to reach w may be the easy one, and that takes n × w / t: 20 s in this case.
Even its first step waits for n / t steps of others. A guess by size or by age only moves the place that loses, and [both are made](easy-job-waits-for-a-fresh-batch.md).

**Fix.** None. The jobs that no guess favours have over half of the time, so the wait is within a few times the least that can be promised, where memory allows. A higher priority takes the job out of the batch, and another user's job is never in it.

**Test.** `an_easy_job_that_hides_in_a_batch_does_not_wait_for_its_head_starts`, in `crates/sim/src/tests/easy_jobs.rs`, holds it to that bound. Its demand for 3 s is expected to fail.

**Cost.** None.

**Tried.** With a seventh of the time for the least served, it took 90 to 110 s.
