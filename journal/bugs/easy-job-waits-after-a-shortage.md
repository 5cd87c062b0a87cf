# After a shortage of memory, an easy job waited for a whole presolve

Class 5. Fixed.

**Seen.** Once a peer of 384M had been short of memory, a job that needs under 1 MiB waited for over 20 s. So did any job while the declared needs of paused presolves filled a peer.

**Cause.** No job could begin beside as many presolves as memory allowed, and none of those ever gave way.

**Fix.** The rule for [parsed files](easy-job-starves-behind-held-files.md) holds for presolves too (`schedule/pool/rooms.rs`). A new job may run beside them as a guest. For any other, one that has had 30 s gives way,
and goes back to its last draft. It does not give way again until it has run eight times as long, so it ends even if it makes no draft.

**Test.** `presolves_that_do_not_fit_together_all_end_and_let_others_pass`, in `crates/sim/src/tests/rooms.rs`.
On real peers: `an_easy_job_does_not_wait_for_a_presolve_after_a_shortage`, in `crates/cli/tests/end_to_end/limits.rs`.

**Cost.** Three presolves of 100 s that make no draft, and fit only one at a time, take about 400 s. A guest that turns out large causes one more shortage.

**Tried.** With turns that grew threefold, those three took over 650 s.
