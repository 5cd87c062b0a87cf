# A resumed job once searched some nodes again

Class 2. Open.

**Seen.** Once, in the test suite. A job was cancelled at 8,445 of 18,001 nodes, each peer was wiped in turn, and all restarted. Its successor searched 9,782, which is 226 too many. The answer was right.

**Cause.** Not traced. Either some progress was lost, or two peers searched one subtree just after the restart.

**Fix.** None yet.

**Test.** `a_cancelled_job_goes_on_after_a_blackout_and_the_wiping_of_every_peer` in `cli/tests/end_to_end/resuming.rs`. Its exact count may fail, and must be demanded again once this is mended.

**Cost.** None.
