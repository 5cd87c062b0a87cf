# Wiped or stale peers retired a site that held every job, or was alive

Class 2. Fixed. Found by the outside test of the operator's tools.

**Seen.** Two wiped sites retired the third, which was down with the only copies. A peer that had not heard of a new site retired it while it ran. In both cases its peers exited for good. And a retirement just after the site had stopped, with one more keeper's disk hung, left a fleet that had served with no quorum.

**Cause.** The guard went by how the keepers looked, and passed if it knew of none, or not of the site. Nor did it ask whether they would outlive the restart that follows.

**Fix.** The peer hears a quorum first, which also brings it every site. It then waits until the keepers could lose one more, or are all well.

**Cost.** `site retire` may have to be repeated: for up to 15 s after a death, and while too many keepers are still copying jobs.

**Test.** The end-to-end `retiring.rs`.
