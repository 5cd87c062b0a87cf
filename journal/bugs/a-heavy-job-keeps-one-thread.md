# Where jobs outnumbered a peer's threads, a job of high priority had only one of them

Class 5. Fixed.

**Seen.** On four threads, a job at priority 5 beside eight others had 1,760 of 8,000 nodes. Its weight was four fifths of all.

**Cause.** A job with no worker always came before one that had any, so weight could only lengthen a turn.

**Fix.** A job keeps the whole threads that its weight is due, and only the rest go by turns (`schedule/pool/turns.rs`). Their time counts for no line, or new jobs would shut the light ones out.

**Test.** `a_heavy_job_has_its_share_of_a_peer_with_more_jobs_than_threads`, in `crates/sim/src/tests/shares.rs`.

**Cost.** None. What is left of its share [goes by turns](a-heavy-job-gets-half-of-a-small-peer.md).
