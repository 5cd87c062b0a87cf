# A stream of easy jobs now and then finishes a little less than its share

Class 5. Open.

**Seen.** `a_stream_that_outruns_its_share_finishes_as_many_jobs_as_that_allows` fails on draws 309 and 310, with 138 and 137 jobs proved where it demands 140. It also fails on 6 of the draws 400 to 429.

**Cause.** Not traced. It may be what is left of [a stream that was hardly finished](a-stream-begins-more-than-it-finishes.md), or the test's limit may rest on its own draws.

**Fix.** None yet, and none was tried.

**Test.** `so_does_every_such_stream`, in `sim/src/tests/turns.rs`, an expected failure. The first test demands what it did, and passes on the usual draws.

**Cost.** None.
