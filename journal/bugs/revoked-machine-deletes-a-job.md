# A revoked machine deleted proved jobs from the whole fleet, through any peer that had missed its revocation

Class 3. Fixed.

**Seen.** The thief forgot a job at its own peer, and an honest one passed that on. It had been paused (`frozen-peer-wakes-and-believes-a-revoked-machine`), cut off with the thief (`peer-cut-off-with-a-revoked-machine-deletes-a-job`),
or wiped (`two-wiped-peers-vouch-for-a-revoked-machine`, `five-minutes-make-a-revoked-machine-trusted`, `revoked-machine-mirrors-a-peer`, `repeated-revoke-lets-the-thief-in`, `unlisted-revoked-machine-deletes-a-job`).

**Cause.** A peer took any end from any machine that it did not know to be revoked, and guessed afterwards whether it had been misled. Each of these was another way round the guess.

**Fix.** That a job is cancelled or forgotten is an *order*. A peer that hears one canvasses the keepers first, and then asks the sender again (`answers/orders.rs`). `revoke` succeeds only on a quorum, and no message
overtakes a revocation, so by then the peer refuses a revoked sender. It needs one disk of every quorum, and not a quorum of boots: otherwise the handover after a blackout would wait for tombstones that wait for the handover.

**Test.** A revoked machine tries all through one simulated run in four (`intruders.rs`), which catches the planted `ObeysUnasked`. Also `no_peer_obeys_a_revoked_machine` in `crates/sim/src/tests/quorum.rs`, and `what_a_revoked_machine_tells_an_empty_disk_goes_no_further` in `crates/cli/tests/end_to_end/access.rs`.

**Cost.** Each hop of a cancel or a forget takes two more round trips, and each peer asks every keeper one small question, for all that it hears at once. Peers that have no quorum go on searching a job whose cancellation they missed.

**Tried.** To name the acknowledging keepers in the verdict proves nothing, since the sender writes the names, and release 0.2 writes none.
