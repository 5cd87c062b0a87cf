# A search that only one peer had the memory for lived on that peer alone

Class 2. Fixed.

**Seen.** One peer of 1G searched a job beside two of 128M. All were ready. The large one was wiped, and the job began from 0.

**Cause.** A peer that could not parse a job's file declined its plan, and was excused. So was a large peer whose memory was full of other jobs. Nothing asked whether a second copy existed.

**Fix.** Ledgers merge without the file, so a plan that is not open now holds them too, and is checkpointed like any other (`truth/unopened.rs`). Such a peer asks its neighbours for them every 3 s, and hands them back to one that has lost its own. A small peer does this only while fewer than two peers are large enough (`spread/spares.rs`). If it has no room even for that, or for a file that only one peer can hold, it fails `/readyz` and names the job.

**Test.** sim, `rolling`: `small_peers_keep_the_search_of_the_only_large_one`, `a_plan_that_no_second_peer_can_hold_is_named`.

**Cost.** Spare plans may take a third of a small peer's memory. `WantKept` is now answered for a running job, in version 10 only, so a fleet at version 9 copies such a plan without its ledgers.

**Tried.** Only failing `/readyz` is simpler, but would take every small peer out of service for the length of the job.
