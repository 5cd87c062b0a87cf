# A peer whose writes hung stopped searching and answering, and would not exit

Class 4. Fixed.

**Seen.** With `write` hanging in its data directory, one job froze a peer: `/healthz` timed out, and SIGTERM was ignored. In `sigterm-waits-for-a-hung-disk` only syncs hung, and the peer said that it was leaving and stayed.

**Cause.** Every task first wrote the file `working`, with a mutex held that the API's thread takes too. Workers wrote their proofs' fragments themselves. At the end the process waited for every write of the API's runtime, such as the list of machines.

**Fix.** Those writes go through a thread of their own (`peer/scribe.rs`). A worker waits for one while the disk works, and goes on without it once a write has taken 3 s. The process exits without waiting for the disk.

**Test.** end to end, `machine`: `a_peer_whose_writes_hang_searches_answers_and_leaves`.

**Cost.** Two threads, and two more switches of thread for each task. What a hung disk misses of a proof is searched again when the certificate is wanted.

**Tried.** Never waiting is simpler, but a task that aborts at once would then leave no trace of what it was.
