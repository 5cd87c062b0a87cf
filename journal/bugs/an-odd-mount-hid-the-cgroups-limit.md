# One mount whose name was not UTF-8 hid the cgroup's limit

Class 5. Fixed. Found by the outside test of formats.

**Seen.** With a share called `Pläne` in Latin-1, no limit on memory was read.

**Cause.** The table of mounts was read as UTF-8, all or nothing.

**Fix.** It is decoded lossily.

**Cost.** None.

**Test.** `the_least_limit_of_any_ancestor_counts` in `peer`.
