# A crash took back a bound that `solve` had shown, and a draft that it had made

Class 5. Fixed.

**Seen.** By the outside test of the saved roots. After a kill and `--resume`, Lauf's bound fell from 1,006,587.93 to 1,006,298.13, and a region's from 20,940,265.16 to 0.

**Cause.** `solve` saved by the clock alone, every 2 s or more. Its progress lines had a clock of their own, and a new draft waited in memory for the next save.

**Fix.** A better tree or bound is saved before it is shown, and a draft as soon as it is made (`cli/saves/pace.rs`).

**Cost.** The first save comes after 0.9 s, where it was 2 s. While a terminal or `--json-progress` has news to show, a run saves about once a second, and a terminal's line changes no oftener.
Such saves take at most a fifth of one thread's time, which is not a worker's.

**Test.** cli: `a_crash_takes_back_no_tree_or_bound_that_was_shown`. `a_run_that_nobody_planned_to_continue_survives_a_kill` took the first save to be 2 s old, and now waits for one that is.
