# During an upgrade, small peers kept no copy of a large search

Class 2. Fixed.

**Seen.** In the simulator. One peer had the memory for a job, and any one peer of the fleet spoke the previous version. The small peers passed `/readyz` with none of the search, and wiping the large one lost it.

**Cause.** A small peer asked for the ledgers only while the whole fleet spoke version 10, though the messages are those of version 9.

**Fix.** It goes by what that neighbour knows. A peer of 0.2 cannot be asked, so a search that only such a peer can open is still on one disk until it is upgraded. Upgrade the largest peers first.

A gateway also laid floors at itself in a mixed fleet, which cost its disk its identity on the way back. It now lays none there.

**Test.** `and_do_so_while_another_peer_speaks_the_previous_version`, in `tests::rolling`.

**Cost.** None.
