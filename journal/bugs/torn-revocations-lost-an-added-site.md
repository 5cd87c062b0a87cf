# A peer whose revocations were torn exited for good, if a site had been added

Class 4. Fixed.

**Seen.** By the outside test of the [witnesses](../witnesses.md), on a lead from their author. A third site was added, and the old peers kept their fleet files. One had its `revocations` torn, and exited with code 2.

**Cause.** That file alone had the signed line which added the site. Without it the disk seemed to be of a fleet with other sites, and the peer never got as far as asking another.

**Fix.** Each start copies the changes of the sites to `changes-of-sites`, and reads both files. Every change of the sites is followed by a start. If both files are damaged, the peer first asks the others for those lines.

**Test.** `a_peer_with_the_old_file_keeps_an_added_site_when_its_revocations_are_torn`, in `end_to_end/sites.rs`.

**Cost.** One more small file. A peer that has lost both starts only once another answers.

**Tried.** On paper, to believe the unsigned names in `sites`. That would also pass keys from a backup that really lack a site.
