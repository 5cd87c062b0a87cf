# `may-wipe` said yes for a machine that was down, and held the last copy of a search

Class 2. Fixed. Found by reading the code.

**Seen.** In the simulator, the other disks lost a job's plan and ledgers, and its last holder died. That machine could be wiped. The file and the answer stayed, and the search began again.

**Cause.** An inventory knew of a search only from a disk that had it. The keepers list every job, so a missing file shows. Nothing lists the searches.

**Fix.** A job may have a search if it runs, or if its end says that it had one. If no machine that stays holds any, a silent one is taken to, unless it fell silent before the job came.

**Cost.** A dead machine gets a no while a job from before its death has neither a draft nor a plan, as when it is queued. So it does until a stopped job whose search is really gone is resumed or forgotten.

**Test.** `a_machine_that_is_down_may_hold_the_last_search` and the next, in `crates/sim/src/tests/wiping.rs`.

**Tried.** On paper, to have the keepers store how far each search has come. That is one more write for each job, and a machine that was cut off could still have searched unknown to them.
