# A job that fitted no peer waited for as long as any peer spoke the previous protocol

Class 5. Fixed.

**Seen.** In such a fleet the job stayed `queued` and said nothing. One peer of 0.2, or one with `--protocol previous`, was enough.

**Cause.** Only a quorum of the keepers sets a job aside (rule 14). The previous protocol has no message to ask one, so none was asked.

**Fix.** The keepers are always asked (`schedule/set_aside.rs`). A peer of this release understands the question whichever version it speaks, and one of 0.2 drops it. So a quorum of upgraded keepers is enough, even in a fleet that is held back.

**Test.** `a_job_that_fits_nowhere_is_set_aside_beside_a_peer_of_the_previous_version`, in `crates/sim/src/tests/memory.rs`. Nine real peers set such a job aside within a second, both with three of 0.2 and when all were held back.

**Cost.** A keeper of 0.2 counts each question in `gridwise_refused_messages_total`, and is like one that is down. While such keepers are needed for a quorum, only a gateway of 0.2 ends the job, alone as it always did.
If every gateway has been upgraded by then, [the job waits](a-job-waits-for-the-keepers-to-be-upgraded.md) for the next keepers to be.

**Tried.** Letting one gateway decide, as 0.2 does, ended jobs that other peers were working on, which is worse. Taking a silent keeper to agree would be the same.
