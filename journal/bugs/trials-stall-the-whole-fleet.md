# On real graphs, the whole fleet's pace dipped at fixed ages, and a crash got the blame

Class 5. Fixed.

**Seen.** Work was not back to 90% within a minute of a crash (P14): 80% on 54 peers, 63% and 84% in `pace-graph`, and 89% in `pace-graph-large` with seed 693798060. There, from 115 to 140 s, 17 of 30 workers did a quarter or less of their usual work for each second of CPU. Another seed dipped at the same age.

**Cause.** It was not the crashes: 30 peers with no fault dipped at the same ages. Each time a worker's work has grown fourfold, it lets the other bounds try a subtree, and gave them eight times the search's own work until they had done. That lasts about a seventh of the worker's age, and all workers begin together. So the fleet would have stood nearly still for a minute after eight minutes, and for an hour after eight hours.

The 63% and 84% on six peers have another cause, which is the measure's. For a while two workers were led by another bound, whose work counts three times as much for each second. That raised the standard, and a run with no fault fails the same way, at 59%.

**Fix.** After its first seconds a worker gives a round one part in 16 (`branch/cursor/mod.rs`).

**Test.** `a_long_search_keeps_its_pace_through_a_round_of_trials` in `steiner/src/branch/cursor/tests.rs`.

**Cost.** A better bound that only a late round finds takes over later: when the search is up to about five times as old. The rounds' total work is the same or less.

**Tried.** One unit of work for all bounds. On seven graphs the flow bound counted 1.0 to 1.7 times as much a second as the stars, and a bound's own rate varied threefold between graphs, so no constant would do.
Two more only on paper. Counting the trials as work would mend the measure and leave the stall. Giving each worker its own phase would hide it in a large fleet, and not in a small one.
