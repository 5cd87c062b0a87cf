# A plan that waited for its turn was only in memory, for minutes

Class 2. Fixed.

**Seen.** `running_jobs_stay_within_the_memory_at_a_boot_and_in_catching_up` failed in one run of the test suite. A small peer that had caught up passed `/readyz` with 27 to 29 of 30 plans on its disk, and wrote the others one turn of 30 s after another. The loss of the other disk and a power cut would have cost those presolves.

**Cause.** A plan is stored only with ledgers, and one that is not open gets none by gossip. A peer asked for them only once idle plans were over their share of the memory.

**Fix.** It also asks whenever the job waits for [a room](../../crates/protocol/src/schedule/pool/rooms.rs) (`Job::needs_ledgers`).

**Test.** That one, in `cli/tests/end_to_end/limits.rs`. On two crowded cores it stalled in 6 of 8 runs before, and in none of 24 after.

**Cost.** One message and one write for each such plan. `/readyz` still counts a plan that is in memory and has no finished node, for the round trip that this takes.

**Tried.** The first time that it failed, the test itself was blamed and changed, and it passed a rerun. That hid the cause.
