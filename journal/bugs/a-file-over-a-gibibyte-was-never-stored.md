# A file that packs to over 1 GiB was never stored

Class 5. Fixed. Found by the outside test of clients' histories.

**Seen.** The limit is 2 GiB. A submission of 1.05 GiB got no reply, and the peer took its idle disk for one that was too far behind.

**Cause.** The store's queue refused whatever took its backlog over 1 GiB, even while it was empty. That went for plans too.

**Fix.** One value counts for a third of that at most.

**Cost.** The queue may hold two values of any size. The protocol holds the same bytes until they are written.

**Test.** `a_value_as_large_as_the_queue_gets_in_and_leaves_room` in `crates/peer/src/store/queue.rs`.
