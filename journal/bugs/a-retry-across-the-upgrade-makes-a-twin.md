# A submission that was retried across the upgrade made a second job, or was refused

Class 5. Fixed.

**Seen.** An earlier release took a job, the peers were upgraded, and the client retried with the same ticket. It got another job if the gap was no whole millionth, or the file had `#toll` lines, prizes, roots or groups.
For one of Gridwise's files with no `EOF` it got 400, though the job was running.

**Cause.** A job's id is the hash of its ticket, its file and its options. The options hold what the peer made of the request, and several fixes changed that.

**Fix.** A ticket now says which release issued it. With the ticket of an earlier one, a peer first hears of every job that a quorum lists (`protocol/unheard.rs`). It then looks among all that it knows, even those that are forgotten or lack their file, for one with that ticket, that file and the parameters
that a client chooses (`peer/http/retries.rs`). If there is one, it is submitted again as it stands, whatever this release would make of the file.

One case cannot be fixed. A first attempt that was never acknowledged may lie only with peers that are out of reach.
To the others that is no attempt at all, so they could avoid the twin only by taking no job while any peer is away, or by reading files as wrongly as 0.2 did.

**Test.** `a_retry_across_the_upgrade_finds_its_job`, end to end, and `a_peer_that_was_away_finds_the_job_of_a_ticket_or_refuses` in the simulator.

**Cost.** A ticket is one byte longer. Each submission with an earlier release's ticket takes one more canvass, and reads the peer's jobs. A peer that is still catching up refuses it, and the client tries the next.

**Since 0.6.** A ticket of an earlier release is refused, so this fix and its tests are gone. 550fb3df has them. The test is now `a_retry_across_the_upgrade_is_refused_and_makes_no_twin`.
