# A vouched job with a rule was called verified

Class 5. Fixed. Found by the outside test of upkeep.

**Seen.** After `restore --trust`, a job with a longest route, rings or exchanges had the assurance `verify`, and so had those that resumed it.

**Cause.** A rule's search always runs the checker, so its jobs were always labelled so. But this bound came from no search.

**Fix.** An answer whose job somebody vouched for says `plain`. That also holds for those that are stored.

**Cost.** None.

**Test.** `a_vouched_job_with_a_rule_is_not_called_verified` in the end-to-end `gate.rs`.
