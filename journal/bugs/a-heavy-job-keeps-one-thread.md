# Where jobs outnumber a peer's threads, a job of high priority has only one of them

Class 5. Open.

**Seen.** On four threads, a job at priority 5 beside eight others had 1,760 of 8,000 nodes. Its weight was four fifths of all.

**Cause.** A job with no worker always comes before one that has any (`most_deserving_first`), so weight can only lengthen a turn.

**Fix.** None yet, and none has been tried. Keep for each job the whole threads that its weight is due, and let only the rest go by turns. The time of those threads must then count for no line (`schedule/pool/turns.rs`), or new jobs would shut the light ones out.

**Test.** `a_heavy_job_has_its_share_of_a_peer_with_more_jobs_than_threads`, in `crates/sim/src/tests/turns.rs`. It is expected to fail.

**Cost.** None.
