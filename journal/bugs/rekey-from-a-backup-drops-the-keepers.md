# Keys from before a site was added made the peers throw their identities away

Class 2. Fixed.

**Seen.** A fleet gained a fourth site. Its keys were restored from an earlier backup and rekeyed. The old peers then passed `/readyz` and denied a job that was on their disks, until `recover`.

**Cause.** Records know a site by its place in the list. One that named a fourth site in a fleet of three was taken for damaged, and written over. Sites that were added again in another order changed numbers in the same way.

**Fix.** The data directory keeps the sites' names in order, in `sites`. A peer whose fleet file does not begin with those refuses to start, and says what to add. An older directory has no such file, so its records are searched for a site that is too high.

**Test.** peer, `store`: `a_disk_is_refused_by_a_fleet_file_that_lacks_or_moves_one_of_its_sites`.

**Cost.** One more small file. A peer that has lost its `revocations`, and has a fleet file from before a site was added, now needs the newer file.
