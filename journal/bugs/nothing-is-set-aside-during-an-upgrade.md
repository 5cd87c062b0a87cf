# A job that fits no peer waits for as long as a peer of 0.2 is alive

Class 5. Open.

**Seen.** In a fleet that speaks the previous protocol, such a job stays `queued` and says nothing. It is set aside once the upgrade is over, and can be cancelled before.

**Cause.** Only a quorum of the keepers sets a job aside (rule 14), and the previous protocol has no message to ask one.

**Fix.** None. Letting one gateway decide, as 0.2 did, ended jobs that other peers were working on, which is worse. Asking only the upgraded keepers would help once they are a quorum, but not in a fleet that is held back.

**Test.** `a_job_that_fits_nowhere_is_set_aside_beside_a_peer_of_the_previous_version`, in `crates/sim/src/tests/memory.rs`. It is expected to fail.

**Cost.** None.
