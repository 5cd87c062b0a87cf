# A retry across an upgrade made a second job, if it had `round` and a huge prize

Class 5. Fixed. Found by the outside test of the operator's tools.

**Seen.** About 1 in 200 of a fuzzer's files with costs near the limit, from 0.3. Both jobs were right for their own rounding.

**Cause.** Prizes get as many more decimals as fit, and a job kept only the number that it got. A retry is matched by working that out again, and today's tolls leave room for more than those of 0.3 or 0.4.

**Fix.** It is worked out with each release's tolls in turn (`steiner::Thrift`). To accept any number in between would take another request for the retry.

**Test.** `a_retry_finds_a_job_whose_prizes_would_now_get_more_decimals` in the end-to-end `upgrades.rs`, on disks that 0.3 wrote.

**Cost.** Such a retry may read its file three times as often.

**Since 0.6.** A ticket of an earlier release is refused, so this fix and its tests are gone. 550fb3df has them. The test is now `a_retry_across_the_upgrade_is_refused_and_makes_no_twin`.
