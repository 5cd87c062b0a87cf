# A plan that waited for its turn was only in memory, for minutes

Class 2. Fixed.

**Seen.** `running_jobs_stay_within_the_memory_at_a_boot_and_in_catching_up` failed in one run of the test suite. A small peer that had caught up passed `/readyz` with 27 to 29 of 30 plans on its disk, and wrote the others one turn of 30 s after another. The loss of the other disk and a power cut would have cost those presolves.

**Cause.** A plan is stored only with ledgers, and one that is not open gets none by gossip. A peer asked for them only once idle plans were over their share of the memory.

**Fix.** Such a plan is stored at once, with ledgers of no parts, which give way to any others (`Plans::make_storable`). So `/readyz` waits for it as for any unsaved progress.

**Test.** That one, in `cli/tests/end_to_end/limits.rs`. On two crowded cores it stalled in 6 of 8 runs before, and in none of 24 after. `small_peers_are_not_ready_with_a_plan_that_is_only_in_memory`, in the simulator, has a plan with no finished node.

**Cost.** One more small write for a plan that is not opened at once. While a peer of 0.2 is alive, a plan is stored only once it has real ledgers: 0.2 could not merge others into the empty ones.

**Tried.** The first time that it failed, the test itself was blamed and changed, and it passed a rerun. That hid the cause. The next fix asked a neighbour for ledgers whenever the job waited for its turn. `/readyz` still passed during that round trip, and a small peer that kept a spare copy never asked while no node was finished.
