# On thin links, reads came back too slowly after a blackout

Class 5. Fixed. Found by the check of promises, in `thin-links` with seed 647214016. It was new since 0.6.

**Seen.** All 54 peers restart, on links of 10 Mbit/s that lose 3% of their packets, while a job keeps finding trees of 20 KB. In two runs of five, some peers did not show that job within 15 s (P20). Nothing was lost or wrong.
With the same seed, 0.6 held in all four runs. Reads that began 5 to 10 s after the restart took a median of 2.4 to 4.0 s in 0.6, and 4.8 to 5.8 s with [ballots](../one-tree.md).

**Cause.** Two things multiplied.

- A round trip took 0.4 to 1.5 s, even within a site. The thin links were three quarters idle. But all packets pass one router there, and the trees, of which each link had one in flight, kept its queue full.
- A poll that had waited for new keepers began again with its old tree. It then read a newer one, and took that through both rounds: three round trips, for two in 0.6. A request that had come meanwhile waited for a second poll.

**Fix.** [A read is the first round too](../round-trips-of-a-read.md), and one that begins again takes the newest tree and all who wait. A link rests after a large tree while it has a queue.

That seed then held in three runs of three, which by itself could be luck.

**Tried.** We had blamed the second write, and an expected failure pinned that. But the scene's syncs take 2 ms. The second write stays, since one round cannot choose between equal trees, and that test is gone.

**Tests.** `a_poll_chases_no_tree_that_nobody_was_shown` and `a_read_that_waits_for_new_keepers_answers_those_that_came_meanwhile` in `sim/src/tests/thin_links.rs`, and one in `peer/src/network/latest.rs`.

**Cost.** A read may show a tree that is a moment older than one which some keepers have, and nobody has been shown. The second of two large trees may wait up to a second for a link that has a queue.
