# After some use, a peer with the least `--memory` asks no larger one for a job's edges

Class 5. Open.

**Seen.** By the outside test of histories. After 40 s of tiny jobs, peers of 64 MiB refused the edges of a file of 6 MB. Those of 96 did not.

**Cause.** The program's own pages count as held, and come to 33 MiB. `ask_a_larger_peer` wants room for the largest reply, 6 MiB, before it asks.

**Not tried.** To take room for the reply as it comes, or to leave clean pages out of what is held.

**Test.** `a_small_peer_with_a_few_mebibytes_to_spare_asks_a_larger_one_for_two_edges`, in the end-to-end `tight_memory.rs`, is an expected failure.
