# A peer whose disk is full claims presolves and never starts them

Class 4. Open.

**Seen.** By the outside test of the core. A job of three edges was still `queued` after 40 s, while the other peers had presolves of their own.

**Cause.** No presolve starts while unsaved plans fill their share of the memory (`has_all_it_needs`, in `pool/scheduler.rs`). The peer still looks idle, so new jobs are placed on it.

**Not tried.** To have such a peer say that it is busy, and pass its presolves on.

**Test.** `a_peer_whose_disk_is_full_holds_up_no_easy_job`, in the end-to-end `tight_memory.rs`, is an expected failure.
