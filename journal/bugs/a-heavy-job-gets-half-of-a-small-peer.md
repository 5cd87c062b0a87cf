# A job of high priority gets only about half of a small peer that holds a batch

Class 5. Open.

**Seen.** In the simulator, a job at priority 4 beside twenty presolves at -4, which is 93% of the weight. In the first 200 s it had 18% of one thread, or 4% of two. Earlier builds did little better on real peers.

**Cause.** Weight only lengthens a job's turn, and new jobs cut every turn short. A job [keeps whole threads](a-heavy-job-keeps-one-thread.md), and has no part in the rest.

**Fix.** In part. While new jobs wait, a heavy job's wait counts for more, so it has more turns. And it keeps even a single thread that it is due (`schedule/pool/turns.rs`). It now has about half in both cases.

**Test.** `a_light_batch_shuts_no_heavy_job_out_of_a_small_peer`, in `crates/sim/src/tests/turns.rs`, demands 30%. Its demand for 75% is expected to fail.

**Cost.** None.
