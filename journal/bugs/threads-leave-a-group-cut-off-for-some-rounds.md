# On several threads, an LP that had settled can leave a group cut off for some rounds

Class 5. Open.

**Seen.** `the_carried_flow_leaves_no_group_cut_off_on_any_number_of_threads` failed once on three threads, and then in 5 of 215 replays on busy cores. It judges the values after round 40.
In 128 of 658 replays, some round from 21 to 48 had a group cut off, mostly for one to four rounds. No bound or answer rests on these values.

**Cause.** Threads take the sinks in no fixed order (`lp/visits.rs`), so each run has other rows. Why a cut opens so late is not traced, nor whether it did so in 0.3.
A guess: a [spare group](../chains.md) has no row, so the steps drop its cable until a later round tests it.

**Fix.** None yet.

**Test.** That test, unchanged and unmarked. It fails too seldom to be an expected failure, until the order of a failing run can be replayed.

**Tried.** To demand only that half of rounds 40 to 51 be clean. That is looser, and still failed in 10 of 1,185 replays. It was not kept.
