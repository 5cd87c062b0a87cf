# An urgent job waited for memory half as long as the light ones had run

Class 5. Fixed.

**Seen.** In the simulator, two searches without end had taken turns at a peer's memory for 50 minutes. A third file of that size, at priority 8, took 1,400 s for 100 s of work. After a day it would have taken hours.

**Cause.** [The turns of a job with a challenger grow](challengers-starve-among-many-jobs.md), and they did so whoever was waiting.

**Fix.** Where a heavier job waits, such a turn is shorter by the ratio of their weights (`pool/rooms.rs`). It still grows without end, so its challenger does finish.

**Test.** `a_heavy_job_does_not_wait_out_the_grown_turns_of_light_ones`, in `crates/sim/src/tests/rooms.rs`.

**Cost.** The light job's challenger begins again. A job of the same priority still waits as before.
