# A peer whose disk was full exited when a site was added

Class 4. Fixed.

**Seen.** It exited with code 2, "this peer must start again, and cannot store why", and again at each restart.

**Cause.** The new list of sites reached the next process only through the file `revocations`.

**Fix.** The signed changes of the sites are handed to the next process in its environment. The disk gets 3 s to store them too.

**Test.** end to end, `machine`: `a_peer_whose_disk_takes_nothing_learns_of_a_new_site`.

**Cost.** None.
