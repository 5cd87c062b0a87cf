# A job showed its starting tree, and yet said `queued`

Class 5. Fixed.

**Seen.** Of 20 jobs that were submitted together with a starting tree, 19 or 20 had a cost and the status `queued`, which means that there is no tree yet.

**Cause.** The status came from the protocol's own best solution. The API then filled in the starting tree, and left the status as it was.

**Fix.** `fall_back_on_start`, the one place that adds a tree to an answer, also makes a queued job `running`.

**Test.** `a_job_that_shows_its_start_is_not_queued` in `crates/peer/src/loader.rs`.

**Cost.** None.
