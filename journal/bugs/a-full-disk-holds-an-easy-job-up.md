# A peer whose disk is full claims presolves and never starts them

Class 4. Fixed.

**Seen.** By the outside test of the core. A job of three edges was still `queued` after 40 s, while the other peers had presolves of their own.

**Cause.** No presolve starts while unsaved plans fill their share of the memory (`has_all_it_needs`, in `pool/scheduler.rs`). The peer still looks idle, so new jobs are placed on it.

**Fix.** While that share is full and the disk is in trouble, the peer takes no presolve that is placed on it and steals none. It passes on those that it has, as one with no threads does (`schedule/placement.rs`).

**Test.** `a_peer_whose_disk_is_full_holds_up_no_easy_job`, in the end-to-end `tight_memory.rs`.

**Cost.** A presolve that is offered to it waits one `retry` for an answer, and then goes elsewhere.
