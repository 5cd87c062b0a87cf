# A disk that missed the upgrade replaced a tree that had been shown since

Class 2. Fixed. Found by the outside test of [the fix of ties](peers-showed-different-optimal-trees.md).

**Seen.** A peer held a rival tree from 0.6, and started after the others had shown theirs under the new release. For about half of such jobs all then took its tree. No release had this.

**Cause.** Each tree that 0.6 had acknowledged counted as chosen, and of two such the greater digest won.

**Fix.** Such a tree begins in a late round, and the job's first read chooses it for good. A peer with no quorum in reach shows it as before.

**Cost.** The first read of each old job takes two writes.

**Test.** `a_disk_that_misses_the_upgrade_replaces_no_tree_that_was_shown_since` in the simulator.
