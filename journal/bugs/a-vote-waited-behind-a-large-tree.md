# Votes and probes waited behind a large tree

Class 5. Fixed.

**Seen.** By reading `peer/network/link.rs`, for anything that a vote could wait for.

**Cause.** An urgent message of one packet had the first priority in QUIC. But before that it queued for its lane's 384 KiB, with the solutions and in their order. A tree of that size, as a map of three million
vertices has, took the whole lane until it was acknowledged. Long messages could also use up the 512 MiB of all links together, and a vote was then dropped.

**Fix.** Those messages have a lane of their own, and the others leave it 32 MiB of the whole.

**Test.** `a_vote_passes_trees_that_fill_their_lane_and_all_the_room`, in `peer/tests/network.rs`. The test before it had trees of 150 kB, which left room.

**Cost.** A connection may have 768 streams, where it had 512.
