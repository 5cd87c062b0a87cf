# After some use, a peer with the least `--memory` asks no larger one for a job's edges

Class 5. Fixed.

**Seen.** By the outside test of histories. After 40 s of tiny jobs, peers of 64 MiB refused the edges of a file of 6 MB. Those of 96 did not.

**Cause.** The program's own pages count as held, and come to 33 MiB. `ask_a_larger_peer` wants room for the largest reply, 6 MiB, before it asks.

**Fix.** It takes room only for the longest reply that it could read with what is spare now.

**Test.** `a_small_peer_with_a_few_mebibytes_to_spare_asks_a_larger_one_for_two_edges`, in the end-to-end `tight_memory.rs`.

**Cost.** None.

**Not chosen.** To leave the program's pages out of what is held. The smallest peer would then be seen to pass its `--memory`.
