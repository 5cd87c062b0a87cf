# A blackout started a job's time limit again, if it had no checkpoint

Class 5. Fixed.

**Seen.** Read in the code, and then shown in the simulator: a job that was 80 s into a limit of 100 s, and still in its first slice of presolve, got another 100 s after a blackout. A job that waited for its turn would too.

**Cause.** Only checkpoints held the time that a job had run.

**Fix.** Gateways and relays store the age of a job that has a time limit, in `JOB.age`, at each twentieth of the limit but at most every 5 s.

**Test.** sim, `storing`: `a_blackout_does_not_start_a_time_limit_again`.

**Cost.** Up to 20 small writes for such a job at each of those peers.

**Tried.** A field in the job's record would have made the disks of earlier builds of 0.3 unreadable.
