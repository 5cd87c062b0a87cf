# `may-wipe` says yes for a machine that is down, and holds the last copy of a search

Class 2. Open. Found by reading the code.

**Seen.** In the simulator, the other disks lose a job's plan and ledgers, and its last holder dies. That machine may be wiped. The file and the answer stay, and the search begins again.

**Cause.** An inventory knows of a search only from a disk that has it. The keepers list every job, so a missing file shows. Nothing lists the searches.

**Fix.** None yet. To refuse whenever a job has no search would refuse for every queued job, and for good for one that was cancelled while queued. The keepers would have to store how far each search had come.

**Test.** `a_machine_that_is_down_may_hold_the_last_search` in `crates/sim/src/tests/copies.rs`, which is expected to fail.
