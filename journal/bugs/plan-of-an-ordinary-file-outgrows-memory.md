# Asking for a large plan takes a peer past its memory

Class 4. Open.

**Seen.** The plan of a job with 150,000 terminals took a peer of 256M to 547 MiB. In `plan-outgrows-every-peer`, a file of 0.5 MB with one very long name took each peer past 1,500 MiB. Any reader can ask, and the page does so by itself.

**Cause.** The room that is taken is 12 times the file's size (`http/watch/plan.rs`). A row takes over a kilobyte, and has its own copy of each name.

**Fix.** None yet, and none has been tried. Estimates have had eight gaps, so write plans in a child process with a hard limit, and end it when its client has gone.

**Test.** `a_plan_stays_within_the_memory`, in `crates/cli/tests/end_to_end/limits.rs`. It is expected to fail.

**Cost.** None.
