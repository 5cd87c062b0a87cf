# `may-wipe` took older ledgers for a copy of a longer search

Class 2. Fixed. Found by the outside test of the core.

**Seen.** A machine was cut off and searched on, while the rest cancelled the job. Soon after it was back, `may-wipe` said yes for it, and `resume` had none of its 8,000 nodes. So it was if the job had been resumed and forgotten meanwhile.

**Cause.** An inventory said only that a disk has some plan. It passed over forgotten jobs, and took progress that was still unread for less than any other.

**Fix.** It carries a fingerprint of a stopped job's progress, and a disk that stays must have stored the same. Progress that is about to be read, or that a forgotten job has yet to hand on, holds up the wipe.

**Cost.** A no until the ledgers have merged. A running job's ledgers always differ, and are not compared: gossip levels them.

**Test.** `a_machine_that_has_searched_on_alone_goes_only_once_another_disk_has_that_work` in `crates/sim/src/tests/wiping.rs`.
