# Placing a presolve counted below zero

Class 5. Fixed.

**Seen.** Once, in a build with assertions: three peers with side jobs and a kill every 5 s panicked at `held - 1` in `placement.rs`. A release would have sent the presolve to any machine.

**Cause.** By reading: a queued job that is said to have ended, and whose file is not here, is due to be placed but is not listed as running. So it was not counted as held.

**Fix.** At least those that are due count as held.

**Test.** protocol: `a_presolve_that_is_not_listed_as_running_is_counted_as_held`.
