# A retry across an upgrade from 0.3 makes a second job, if it has `round` and a huge prize

Class 5. Open. Found by the outside test of the operator's tools.

**Seen.** About 1 in 200 of a fuzzer's files with costs near the limit. Both jobs are right for their own rounding.

**Cause.** Prizes get as many more decimals as fit, and a job keeps only the number that it got. A retry is matched by working that out again, and today's tolls leave room for more than 0.3's.

**Why it stays.** No fix was tried. To accept any number in between would take another request for the retry, so it needs 0.3's rule.

**Test.** `a_retry_finds_a_job_whose_prizes_would_now_get_more_decimals` in the end-to-end `upgrades.rs`, as an expected failure.
