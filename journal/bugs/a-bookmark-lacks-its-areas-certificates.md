# With a certificate, each resume of a country solved all its areas again

Class 2. Fixed. Found by the outside tests of upkeep and of extremes.

**Seen.** 600,000 premises in runs of 30 s stood at a gap of 14%. With no certificate the third run had 0.02%.

**Cause.** The areas' certificates were only in memory, so a successor cleared every bound.

**Fix.** A bookmark [holds them](../solvers-contract.md), and an area that lacks one stays open with its bound. With no helpers it also holds the open areas' solvers, since an area that outlasts a run would never have closed. It then comes early and at a stop, in a rehearsal too.

**Test.** areas: `a_successor_with_a_certificate_solves_again_only_the_areas_that_lack_theirs`. peer: `contract`, with a bookmark that 0.6 wrote.

**Cost.** Bookmarks have format 3. On a fleet those of a job with a certificate are larger, and rarer beyond 30 MB. That was not timed at full size.
