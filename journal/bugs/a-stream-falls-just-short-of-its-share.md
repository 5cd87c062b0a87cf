# A stream of easy jobs now and then finishes a little less than its share

Class 5. Fixed.

**Seen.** `a_stream_that_outruns_its_share_finishes_as_many_jobs_as_that_allows` fails on draws 309 and 310, with 138 and 137 jobs proved where it demands 140. It also fails on 6 of the draws 400 to 429.

**Cause.** Not traced. It may be what is left of [a stream that was hardly finished](a-stream-begins-more-than-it-finishes.md), or the test's limit may rest on its own draws.

**Fix.** The lines are gone, for [one fair queue](../fair-queue.md). The cause in them was never traced.

**Test.** `so_does_every_such_stream`, in `sim/src/tests/shares.rs`. Its stream has an owner of its own, and so now has a user's share.

**Cost.** None.
